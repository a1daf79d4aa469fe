# AU1. After a full stop or a restore, windows and timers see broadcast tables as of its end

**Fixed** from feature level 4. All clocks were right, and the job was healthy. It happened even with `LogAppendTime`.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. The worker and the controller were stopped for 30 s. 84 of 144 windows then had a later price than in a job that ran on, by up to 28 s.

## Cause
No node watched the topics, so the time is a gap. Events in a gap go by their timestamps. But `PartitionTurns.rise` and `RangeTurns` give a timer the cut of the gap's end, so that a sender's slow clock cannot make it miss a change ([TZ7](bug-TZ7-a-timer-in-a-gap-misses-a-change.md)). That costs every sound job its prices. It is what remains of [KN4b](bug-KN4b-timer-in-a-backlog.md).

## Fix
A timer has the cut that the timestamp of the record which fires it has chosen, with the same allowances for clocks as that record. That brings [TZ7](bug-TZ7-a-timer-in-a-gap-misses-a-change.md) back, which needs a clock that goes wrong in the gap, whereas this needed only a stop.

## Test
`GapsInTheTicksTest.alsoAfterAFullStop`. The check of twins no longer excuses later rows in a gap for jobs with timers. An input that has grown needed [AU1b](bug-AU1b-timers-of-a-grown-input-in-a-gap.md) too.
