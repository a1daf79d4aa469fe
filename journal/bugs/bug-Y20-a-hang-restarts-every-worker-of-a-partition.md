# Y20. A function that hangs before it uses its context can restart every worker of a partition

**Open.** Rank 3, broken promise. In a stage with event time, a function that hangs or exhausts the heap before it uses any state, timer or service can cost one restart of each worker that has a range of that partition, and not just one. If only some of those workers hang, all the partition's ranges that have yet to read that record are blocked. Read some state before any step that may not end, or move that step into a service.

## How it showed
Who found it is not recorded.
In the simulator two workers shared a partition, and the function hung on one record. Both workers stood still for `call-timeout` and were restarted. Then only the record's own range was blocked, and the other went on.
PR58 promises one restart.

## Cause
The fix of [A2](bug-A2-rejected-record-moves-watermark.md) has every range of a partition run the function on a record that would move the watermark, to see whether it is rejected. They all do so at about the same time, before any has reported a hang.
In a stage with dead letters that is most records of a slow topic. In one without, it is only a leap of over a minute.

## Fix
None has been built. The fix of A2 stays, since without it events are wrongly late, and this costs only time. Three ways were considered.

- Another range could wait until the key's owner has survived the call. It would then stop whenever that owner's range is blocked or behind, which PR58 forbids too, and every step of the watermark would wait for a message.
- It could give up after a short time and believe the record. Timing would then say which events are late (PR32), and the thread would still be lost.
- It could make the call in another process, which can be ended. That keeps both promises, and is the direction. Another thread is not enough, since it shares the heap and cannot be stopped.

What such a hang does to the watermark is [Y30](bug-Y30-ranges-differ-after-a-hang.md). Its fix blocks the ranges that are behind the record if another has gone by its time, although PR58 lets a hang block only one.
Without that they would differ on which events are late. A call in another process could be tried again at no cost to the worker, which would help here too.

## Test
`DeadlyDryCallsTest.aFunctionThatHangsBeforeItUsesItsContextCostsOneRestart` is expected to fail. Its set-up checks that no worker is restarted twice, that the hang is named, and that the other range goes on.
