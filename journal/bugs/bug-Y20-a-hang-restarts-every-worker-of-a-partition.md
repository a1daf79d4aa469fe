# Y20. A function that hangs before it uses its context can restart every worker of a partition

**Open.** Rank 3, broken promise. In a stage with event time, a function that hangs or exhausts the heap before it uses any state, timer or service costs one restart of each worker that needs that record's time, and not just one. Read some state before any step that may not end, or move that step into a service.

## How it showed
Who found it is not recorded.
In the simulator two workers shared a partition, and the function hung on one record. Both workers stood still for `call-timeout` and were restarted. Then only the record's own range was blocked, and the other went on.
PR58 promises one restart.

## Cause
The fix of [A2](bug-A2-rejected-record-moves-watermark.md) has every range of a partition run the function on a record that would move the watermark, to see whether it is rejected. They all do so at about the same time, before any has reported a hang.
In a stage with dead letters that is most records of a slow topic. In one without, it is only a leap of over a minute.

## Fix
No whole fix has been built. The fix of A2 stays, since without it events are wrongly late, and this costs only time. Three ways were considered.

- Another range could wait until the key's owner has survived the call. It would then stop whenever that owner's range is blocked or behind, which PR58 forbids too, and every step of the watermark would wait for a message.
- It could give up after a short time and believe the record. Timing would then say which events are late (PR32), and the thread would still be lost.
- It could make the call in another process, which can be ended. That keeps both promises, and is the direction. Another thread is not enough, since it shares the heap and cannot be stopped.

What such a hang does to the watermark is [Y30](bug-Y30-ranges-differ-after-a-hang.md). Its fix blocks the ranges that are behind the record if another has gone by its time, although PR58 lets a hang block only one.
Without that they would differ on which events are late. A call in another process could be tried again at no cost to the worker, which would help here too.

## Test
`DeadlyDryCallsTest.aFunctionThatHangsBeforeItUsesItsContextCostsOneRestart` is expected to fail. Its set-up checks that no worker is restarted twice, that the hang is named, and that the other range goes on.

## What lazy dry calls have closed
[A range makes a dry call only for a record on which its watermark rests](../decisions/lazy-dry-calls.md). If a later record overtakes the deadly one before the next commit, only its owner hangs (`aHangOnARecordWhoseTimeNoOtherRangeNeedsCostsOneRestart`).
A range that has only queued the record when the hang is logged reads it again, and waits before it (`aRangeThatHasOnlyQueuedTheRecordIsKeptFromHangingToo`).

What is left is a range that needs the record's time within `call-timeout` of the first hang, because the record is the newest at a commit, or would make an event late or a timer due. In a slow topic that is most records.
Take two runs in which Eve's range is blocked before her record, and Ann's older event is behind that record in another range. In one run the function rejects Eve's record just before `call-timeout`, and in the other it never returns.
Ann's range cannot wait for Eve's, so it must make the call, and the runs are the same until the timeout. Only the price of giving up could be lower, by a call in another process. That has not been built. No answer is wrong either way.

## What a fix needs
It was left out of 0.3.0, since no part of it is small.

1. A helper process for each worker, which loads the job's jars and makes the dry calls. The worker ends it at `call-timeout`, or when its heap is full.
2. A port for it, with a simulated twin. `RecordTimes.ofAccepted` now answers at once, on the engine's thread, and would have to answer later.
3. A way to give that process the broadcast rows and the verdicts on schemas that a dry call may use.
4. The rule of Y30 for a call that was given up, so that all ranges still agree on which events are late.
