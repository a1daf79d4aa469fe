# UW4b. A worker that starts reads a broadcast table's whole history

**Open.** It costs time, and changes no answer. It is what remains of [SX4](bug-SX4-a-loading-worker-is-given-ranges.md), and the week that [UW4](bug-UW4-a-tables-topic-keeps-only-an-hour.md) has new topics keep makes it worse.

## How it showed
We restarted the only worker of a job on real processes. Its table had 100 rows, 3,000 changes a second and 5 million in its topic. Events waited for up to 46.5 s: about 23 s for the load, and 20 s for [a second one](../decisions/reading-dropped-versions-again.md), since the first had dropped their rows by its end. All 30,724 results were right. Before, those ranges blocked.

## Cause
`TableCopy` reads from offset 0. A row's last change can lie anywhere in the topic, and no row is stored elsewhere. A cure needs snapshots of the table in the store, from which both copies could begin.

## Test
`LargeBroadcastChangesTest.alsoIfTheTableHasALongHistoryThatNoRangeNeeds` is expected to fail. It passes with no history.

## A way around it
Keep a spare, which has read the table already. Lower the `min.compaction.lag.ms` and `segment.ms` of a busy table to what your longest stop needs.
