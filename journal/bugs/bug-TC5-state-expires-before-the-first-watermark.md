# TC5. Before the first watermark, state that a processing-time timer wrote expired at once

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of timers and event time, who had written none of the code. A stage behind `keyBy` had no watermark, since one input partition had had no record.
Its processing-time timer set a value with a time to live of 30 days in event time. The key's next event, 5 s later, read null. The job was healthy. PR36 forbids that.

## Cause
Such a call had the time just after the watermark, which was the lowest that there is. The fix of [A12](bug-A12-timer-before-watermark.md) gave the timer's own time only to what the call emits.
A lifetime still counted from that lowest time, and so did an event-time timer that the call set from its timestamp.

## Fix
Until there is a watermark, the call's `timestampMillis()` is the timer's own time, for every purpose but one: it expires nothing that it reads in event time. In a backfill the time of day would hide all that the events have written.

It costs nothing. In a backfill, what such a call writes lives until event time has reached today and a lifetime more. State that an earlier build wrote in this way stays expired.

## Test
`TimerBeforeWatermarkTest.whatItWritesLivesFromThatTimeAndItSeesWhatOlderEventsWrote` and `anEventTimeTimerThatItSetsCountsFromThatTime` fail without the fix.

## Attacked
A new tester, on real processes, tried a value, a list, a map and a timer in event time across a kill. They held, but for [TE6](bug-TE6-early-timer-keeps-a-value-alive.md).
