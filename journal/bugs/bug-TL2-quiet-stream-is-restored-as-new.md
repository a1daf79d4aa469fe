# TL2. BK1's fix gave later rows to the backlog of a stream that had been quiet

**Fixed.** Rank 2, wrong answer.

## How it showed
Found in an outside test of the fixes for table loads. A job stopped at a savepoint before its first event. After the restore, 50 of 50 orders got a plan that was sent after them.

## Cause
The restore dropped the load's start unless the stream had begun, so all that came before the restore was a backfill.

## Fix
The start is kept whenever the stream's tables go on. The restored job then answers as the saved one would have.

## Test
`RestoredJoinTest.aStreamThatHadBeenQuietStillSeesTheRowsOfItsTime`. The case beside it demanded a later row for a new event, and now uses a backfilled one.
