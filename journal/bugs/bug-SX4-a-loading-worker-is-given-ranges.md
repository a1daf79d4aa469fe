# SX4. A growth stalls, and then blocks, if a broadcast table has a long history

**Fixed.** The moved ranges ended by asking for `order-join`, and that remedy gave their events later rows.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A table of 100 rows got 3,000 changes a second, and its topic held 28 minutes of them. The job grew onto a worker that said that it was ready. The moved ranges gave no result for about 50 s, and then blocked.

## Cause
Readiness and the planner ignore `TableCopy.isLoading`. When the load ends, `TableHistory` has only its last 32 MiB of changes, as in [WD1](bug-WD1-reloading-a-broadcast-table-blocks-the-job.md), so the rows of the events that waited are gone. A restart and a fence begin such a load too.

## Fix
A worker reports that it is warming, and its `/v1/ready` fails, until it has read its tables. So a plan prefers the others, and a failover still takes whoever is there. A table that cannot be read, or that has a transaction open, keeps no worker from being ready. If ranges do come to a worker that is loading, [a second copy](../decisions/reading-dropped-versions-again.md) gives them the rows that were dropped meanwhile.

## Test
`LargeBroadcastChangesTest.alsoIfTheNewWorkerHasALongHistoryToRead` and `aGrowthPrefersASpareThatHasReadIt`.
