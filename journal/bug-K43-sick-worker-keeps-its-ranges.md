# K43. A sick worker keeps its ranges

**Open.** Rank 3, outage. A worker whose disk is full keeps its ranges beside an idle spare, and they stop once it has journaled twice `snapshot-journal-bytes`. Free the disk, or drain or stop the worker that `status` names.

## How it showed
It was found by reading, and the simulator confirms the case of a full disk. After a quarter of an hour the worker was still active beside four spares, and `status` said
"cannot take a snapshot: ... no space left on device". That load was too small to reach the limit at which a worker stops.
A worker with no way to Kafka is [F8](bug-F8-work-for-a-worker-that-is-cut-off.md). The same report names a worker that is always busy, which has not been tried.

## Cause
The controller replaces a worker only if it is silent or cannot commit. A problem that a worker reports is shown, and leads to no plan.

## Fix
Nothing has been tried yet. Drain a worker whose own fault has lasted for some time, if a healthy spare is there, and do not choose it again until the fault has gone.

## Test
`SickMembersTest.aWorkerWithAFullDiskGivesItsRangesToASpare` is expected to fail.
