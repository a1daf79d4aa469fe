# JQ1. After a node's clock has jumped, a join by arrival can give a later row while the ticks are offline

**Open, in part.** A worker that has not yet heard of a leap of the job's clock dates a change too early. A `join` then asks for `order-join` although its senders' clocks are right. **Under `--by arrival` it gives a wrong answer:** an event gets the row of a change that came after it, and nothing is reported. Workers now follow the ticks, so [what remains](#what-remains) needs an outage of that topic as well. It has shown only in the simulator. Use `--by stamps` if your senders' clocks are sound, or else `joinAsOf`.

## How it showed
If nodes' clocks jump, a plain `join` can ask for `order-join` although its senders' clocks are right. It gave no wrong row. `simulate --job TWINS` showed that with `--trait LOOKUP_BEHIND_A_JOIN_THAT_STARTS_LATE --seed 6` and `--trait JOIN_WITH_HELD_CHANGES --seed 223`. Both pass on the engine of 952ee5601 with the same disturbances, but its random draws differ, so that proves no regression. Each blocked event was sent during a backlog that followed a jump.

Those seeds draw differently now, but `simulate --job TWINS --seed 49` showed it on 93cc16fac, after a restart of all nodes. The job's clock had been 12 s ahead of the time of day. A change was dated 647.8 s, and an event that had come before it was dated after 653.1 s, so `RowChoice.follows` took the change for the earlier. It seems that the change's worker had yet to hear of the job's clock. Under `--by arrival` that would give the later row. A worker could be given the clock when it is admitted. To distrust all times from before a leap would instead make slow senders miss changes.

`simulate --job JOINS --seed 152` at 8317b5adb shows it too, after a restart of everything. There the commits show that the job's clock came back 530 ms behind. It is recalled from the last tick's `clockAheadMillis`, and that controller's own clock had jumped, so `Ticker.latestTimeOfDay` is the suspect. The next 500 seeds from 200 passed.

## The wrong answer
A script shows the later row at 4d68e1e61. It needs no gap, and every timestamp is sound.

| step | the worker's clock | the job's clock |
| --- | --- | --- |
| The controllers start again, with a time of day that is 12 s ahead. The worker cannot hear them. | | |
| An event arrives, and the controllers record that. Its partition goes offline before the worker has read it. | 648.0 s | 660.0 s |
| A change of its row arrives. The worker dates it by its own clock, and applies it. | **650.3 s** | 662.3 s |
| The worker hears the controllers, and follows the leap. | | |
| The partition is back. The worker dates the event by the ticks. | | **after 659.9 s** |

`RowChoice.follows` finds that 650.3 is before 659.9. `JoinInput.onThisClock` would have dated the change again, but only if the join's worker had known of the leap by then.

We first tried to stage the restart that the seeds show. A new worker heard the clock before its first change in all of those scripts, or else its event fell in a gap.

| option | why it is not enough |
| --- | --- |
| Send the clock with the assignment | It covers a worker that starts, but not one that is cut off, or a leader that has yet to recall the clock. |
| Distrust all times from before a leap | The job's clock keeps its lead, so every later worker leaps as it starts. Slow senders would miss changes in every failover. |
| Let the join move an event's window back by the leap, if only the new clock can have given it | The stream's marks pass the change in the same wrong way, and the next owner does not know the leap. |
| Let timestamps overrule the clock if both records' readers found them sound, as [TZ1](bug-TZ1-a-forgotten-leap-makes-a-stamp-early.md) does for early ones | This is the most promising, since it needs no knowledge of the leap. But `Dating.BY_WINDOW` means only "not surely early", by the lowest time of day. A worker whose clock is behind would then hide changes from slow senders. "Surely sound" needs a new bit in `SourceTime`, which has none to spare. |

None of these was built.

## Fix
The leader tells a worker the time only while some worker wants progress. At other times, and while it hears no leader, a worker of a job with a join now reads the last tick about four times a second (`ClockFollower`). Once it has seen a tick, it dates no change before that tick's events. What it reads sooner came within about 0.4 s of them, or within a third of `failure-timeout` if the leader was cut off just then. An idle job writes no ticks, so this costs it one request for the topic's end.

The seeds above draw differently now, so they cannot show whether this ends their needless question. Seed 152 had the clock come back behind, which may be another cause; [the leads](leads.md) keep it.

## What remains
A second reader of the fix found the later row in two more scripts, at 73c6c27b6. Both are right with no leap. In each, the worker cannot read the ticks when it applies the change, and can when it dates the event.

- The clock had leapt by 120 s. Every node restarts while the partitions of the ticks and of the input are offline. The leader cannot recall the clock, and tells the worker its time of day. A change arrives, and then the ticks and the input come back.
- The script above, except that the ticks go offline with the input, within half a second of the first tick that shows the leap. The change comes a few seconds later.

| option | why it was not built |
| --- | --- |
| By arrival, date no record until the last tick has been read | That would stop such a join whenever the ticks are offline, which today never stops a job. It needs a status, a way to tell a missing topic from an offline one, and windows that are dated again after the leap. |

## Test
`norDoesItIfTheJobsClockHadLeapt` and `norIfTheTicksGoOfflineWithTheInput` in `JoinWindowsTest` are those scripts, and are expected to fail. The first passes by stamps, and with no leap.
`JoinWindowsTest.norDoesItIfTheJobsClockLeapsInBetween` gave the later row before the fix, and has a planted bug. No script reaches the needless question, since the outage that holds the event back also explains it.
