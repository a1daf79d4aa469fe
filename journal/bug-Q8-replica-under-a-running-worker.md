# Q8. An exact replica of the store passes for it under a running worker

**Open.** Rank 2, lost data. If a replica that keeps the store's inode or its objects' times takes its place under a running worker, that worker's snapshots go to the replica until a controller next checks, and if its disk is then lost the range is blocked until those files are copied back. Stop all the job's nodes before you switch to a replica, and keep the other copy until `status` is healthy.

## How it showed
It is what the fix of [P1](bug-P1-fresh-copy-of-the-store.md) left. In the simulator the controllers were down, such a replica was mounted under the one worker, and that took a snapshot. The worker then lost its disk and got the right store back.
Its range stayed blocked, and `status` named the lost run. No answer was wrong. The state is lost only if the replica is gone too.

## Cause
Every answer that the worker can get from the replica is the one that the store would give, so only a leader's later write tells them apart. Meanwhile a snapshot replaces the journal's spans as soon as it is uploaded.

## Fix
A way back was tried, and not kept. `TermCloser` also followed each epoch from its first restatement, with all later commits as spans, and closed it with that lineage if the store lacked one of its latest runs.
That mended the case above. It did not when a leader had heard from the worker in between, since the recovery point then moves past the snapshot before any audit has seen its runs.
It also has every failover wait for the store, and the older runs that it goes back to are no roots, so the collector may be deleting them.

The direction is to keep, as a root, the last restatement whose runs a clean audit has seen, with the journal from there on, and to go back to it only when a run is lost and no worker has a copy.
Counting no upload until a leader has seen it would be simpler, but would stop a busy job within seconds whenever no controller leads.

## Test
`StoredStateTest.aReplicaThatIsMountedUnderARunningWorkerCostsNoState` is expected to fail. `aRunThatWentToAReplicaCanBeCopiedBack` has the way out.
