# F4. A rescale fenced every healthy worker that had a record waiting for an offline output

**Fixed.** Rank 2, broken promise.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested gray failures, backlogs and long fault runs.
The broker of the dead-letter topic was stopped, and each worker had a bad record to publish. A rescale then had both workers fenced. Their failovers waited for the same broker,
so all six ranges stopped, the four that were not moving too.

## Cause
A release waits for the term's outputs, and a worker that is stuck in a release was fenced if its journal took the controller's probe. That says nothing about the output, which the finisher needs too.

## Fix
A worker whose commits count now reports the partitions that it is stuck on, and whether Kafka is refusing it. The controller fences it only if nothing is refused and it can reach those partitions itself,
which is when a failover helps. The schedule and the load policy plan nothing while a worker reports such a partition.

It cost two optional fields in the heartbeat. A scheduled rescale is put off for as long as any output is stuck.
The ranges that an operator's own rescale moves still wait for the output. A partition that answers questions but takes no writes can still get a worker fenced.

## Test
`StuckOutputTest.aReleaseThatWaitsForAnOutputGetsNobodyFenced`, with an offline output and with a refused record. Without the report, both workers were fenced behind the offline output.
When the first reproduction was run again, nobody was fenced.

## Attacked
It held when releases waited behind an offline output until a commit had carried their outputs, and the workers and controllers then lost power.
One cost was found by reading. Any refusal counts as one that a finisher would meet too. So a worker that alone is refused, as when only its Kafka user has lost a right, is no longer fenced for a stuck release.
Its moving ranges wait, and `status` shows the error, until the right is given back or the worker is stopped.
