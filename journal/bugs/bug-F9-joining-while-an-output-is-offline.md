# F9. While any partition of any output is offline, a worker that joins processes nothing

**Fixed.** Rank 3, broken promise.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested gray failures, backlogs and long fault runs.
On real processes, `rejects-0` was offline, nothing was ever written to it, and the job was healthy. Two ranges were moved to a worker that had restarted, and gave no result for the rest of the run.

## Cause
`OutputWatch.isReady` waits for the ends of every output, which fails if one partition fails. `Candidates.idle` does not know of it.

## Fix
If the ends of an external output cannot be had all together, the term asks about each partition alone, and goes on meanwhile. Only a commit that has a record for a partition with no known end is held back, until that partition is back.

Committing the record with `Position.BEGINNING` as its floor was weighed. If the worker then died, its finisher would count every record that retention had deleted as possibly its own, and would need an operator.

While a commit is held back, the worker's other ranges wait too, as they did before, and so now do its reads and releases. A term still waits for every partition of a topic between stages, since marks go to them all.

## Test
`OutputOutagesTest.aWorkerThatJoinsProcessesWhileAnOutputThatItDoesNotNeedIsOffline` first showed the bug. `aWorkerThatThenNeedsThatOutputWaitsAndCanFailOverWithoutAnOperator` covers the commit that is held back.
The first reproduction was run again, with real processes. All four partitions gave results after the restart.

## Attacked
A commit was held back for four minutes, and its worker was drained meanwhile. Nobody was fenced, the move waited, `status` named the partition, and every result came once when that was back.
That is now `OutputOutagesTest.aWorkerWhoseCommitIsHeldBackIsNotFencedAndCanBeDrained`. With the fix taken out, both of this page's tests fail. A savepoint during a held commit was not tried.
