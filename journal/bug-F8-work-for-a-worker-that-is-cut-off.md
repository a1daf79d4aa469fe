# F8. A worker that cannot reach Kafka or the store is given work

**Open.** Rank 2, broken promise. A worker that cannot reach Kafka is fenced and given ranges again every few seconds, and a spare that cannot reach the store is chosen for a failover, so results stall although healthy workers could do the work. Stop the worker that `status` names.

## How it showed
On real processes, one of three workers was cut from Kafka for 146 s. It was fenced 23 times, and each time it was given other ranges, so every partition stalled now and then.
In another run, the older of two spares was cut from the store. It got all the ranges of a worker that died, and they gave no result until it was drained. No answer was wrong.

## Cause
`Candidates.idle` takes any term that has sent one heartbeat. It does not ask whether a commit of that term has counted, and it leaves out a wrong store but not one that fails.

## Fix
Nothing has been tried yet. Make a term a candidate only once its first commit has counted and its store answers, unless no other worker is left.

## Test
Two tests of `SickMembersTest`, in the simulator, are expected to fail. `aWorkerThatCannotReachKafkaIsNotGivenWorkAgainAndAgain` sees 24 plans in the second minute of the cut.
`aSpareThatCannotReachTheStoreIsPassedOverForOneThatCan` misses results a minute after the failover. Both require every result once the cut is mended.
