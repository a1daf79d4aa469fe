# F8. A worker that cannot reach Kafka or the store is given work

**Fixed.** Rank 2, broken promise.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested gray failures, backlogs and long fault runs.
On real processes, one of three workers was cut from Kafka for 146 s. It was fenced 23 times, and each time it was given other ranges, so every partition stalled now and then.
In another run, the older of two spares was cut from the store. It got all the ranges of a worker that died, and they gave no result until it was drained. No answer was wrong.

## Cause
`Candidates.idle` takes any term that has sent one heartbeat. It does not ask whether a commit of that term has counted, and it leaves out a wrong store but not one that fails.

## Fix
`Candidates.idle` takes only terms that are fit: a commit has counted, none has been stalled for a failure timeout, the leader is heard, and the worker reports no fault of its store or disk. If no worker at all is fit, the trouble is not one worker's,
and nobody is passed over. A term makes its first commit at once and reports it at once, and spares have done so long before they are needed, so a failover is no slower. A spare that has never committed is fenced after twenty timeouts instead of two.

It adds a field to the report. `status` lists a new spare one commit later. A spare that lost the store in the last few seconds can still be chosen; it is then replaced as in [K43](bug-K43-sick-worker-keeps-its-ranges.md).
A worker that reaches its journal's broker but not an input's counts as fit until it has failed to read that.

## Test
`SickMembersTest.aWorkerThatCannotReachKafkaIsNotGivenWorkAgainAndAgain` and `aSpareThatCannotReachTheStoreIsPassedOverForOneThatCan`, which were expected failures before the fix.
On real processes, a worker that was cut from Kafka for 104 s was given no ranges again, and no partition was silent for over 2 s. The spare with no store was passed over, and the failover landed in 2.1 s.

## Attacked
If only a sick worker is left, it is given the ranges (`aSickWorkerIsGivenTheRangesIfNoOtherIsLeft`). By reading, a worker that makes others be passed over can always be given ranges itself, in an upgrade too.
A worker that is cut only from its input's broker was not replaced, which is fixed: [Y4](bug-Y4-worker-cut-from-its-input.md).
In a simulated fleet of 100, a start, a grow, a shrink and a failover each took as long as before the fix, to a tenth of a second.
