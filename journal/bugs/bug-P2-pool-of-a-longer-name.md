# P2. A savepoint relied on the files of a job with a longer name

**Fixed** before any release had it. Rank 1: a complete savepoint was lost.

## How it showed
It was found by reading, and then shown in the simulator and on real processes.

1. A job called `shop` starts from a savepoint of `shop-v2`, and takes a savepoint of its own while some range has had no change.
2. The operator detaches the first savepoint and deletes it. Nothing refuses that.
3. The savepoint of `shop` is now `unreadable`: it "has lost its run".

## Cause
The shared files of `shop` begin with `savepoint.-pool.shop-`, and so do those of `shop-v2`. `SavepointId.owns` looked only at that prefix, so the unchanged range counted as
copied already, and the manifest named the other job's files. A deletion reads only the manifests of its own job, and found that none needed them.

## Fix
A file is in a job's pool only if the whole id in its name is of that job.
`IncrementalSavepointsTest.aSavepointOutlivesTheOneThatItsJobStartedFromThoughThatJobsNameBeganTheSame` fails without it.
