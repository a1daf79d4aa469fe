# SX4. A growth stalls, and then blocks, if a broadcast table has a long history

**Open.** The moved ranges end by asking for `order-join`, and that remedy gives their events later rows.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A table of 100 rows got 3,000 changes a second, and its topic held 28 minutes of them. The job grew onto a worker that said that it was ready. The moved ranges gave no result for about 50 s, and then blocked.

## Cause
Readiness and the planner ignore `TableCopy.isLoading`. When the load ends, `TableHistory` has only its last 32 MiB of changes, as in [WD1](bug-WD1-reloading-a-broadcast-table-blocks-the-job.md), so the rows of the events that waited are gone. A restart and a fence begin such a load too.

## Test
`LargeBroadcastChangesTest.alsoIfTheNewWorkerHasALongHistoryToRead` is expected to fail. It passes with no history.

## A way around it
Start spares some minutes before a growth.
