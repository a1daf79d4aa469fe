# A12. A processing-time timer before a window blocked the job at its start

**Fixed.** Rank 3, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested what a job's author relies on.
A function emitted from a processing-time timer into a window. With four partitions the timer fired before each had had a record, and the window's range blocked on the time -9223372036854775807.

## Cause
What such a timer emits has the time just after the watermark, and there was none yet.

## Fix
Until there is a watermark, it has the timer's own time, as in a stage without event time. No time is late then. Holding the timers back would have stopped them for good in a job with a quiet partition.

It costs nothing. In a backfill, such a record is in today's window, and is counted when that closes. Records that an earlier build has sent with the old time must still be skipped.

## Test
`TimerBeforeWatermarkTest`, which fails without the fix. On real processes the first reproduction no longer blocks. It closes its window with events that are two minutes ahead, so it now needs `allowingFutureTimes()` to show a result.

## Attacked
The first reproduction shows no result because its last events are two minutes ahead, and so move no watermark. It was run with those events sent at their true time, a minute later. It then gave the window with the timer's record.
