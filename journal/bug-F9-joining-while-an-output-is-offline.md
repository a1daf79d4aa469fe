# F9. While any partition of any output is offline, a worker that joins processes nothing

**Open.** Rank 3, broken promise. A worker that starts while a partition of any output has no leader is given ranges and processes none of them, even if they never write there. Do not restart or add workers while `status` or Kafka shows an offline partition.

## How it showed
On real processes, `rejects-0` was offline, nothing was ever written to it, and the job was healthy. Two ranges were moved to a worker that had restarted, and gave no result for the rest of the run.

## Cause
`OutputWatch.isReady` waits for the ends of every output, which fails if one partition fails. `Candidates.idle` does not know of it.

## Fix
Nothing has been tried yet. Start with `Position.BEGINNING` as the floor of a partition that does not answer, or give such a worker no ranges, as for [F8](bug-F8-work-for-a-worker-that-is-cut-off.md).

## Test
`OutputOutagesTest.aWorkerThatJoinsProcessesWhileAnOutputThatItDoesNotNeedIsOffline`, in the simulator, is expected to fail.
