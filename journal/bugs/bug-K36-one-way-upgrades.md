# K36. In a one-way upgrade, ranges wait if every new worker dies, and the upgrade cannot be undone

**Stated.** No choice of owner can close it. [The guarantees](../../docs/guarantees.md#a-one-way-upgrade) state the rule.

Rank 3, outage. If every worker with the new code dies during an upgrade that adds a state, a field or a format, its ranges wait until another starts, and a new format can be undone only from a savepoint. Have something restart dead workers, and take a savepoint before an upgrade by hand.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
One worker is upgraded to code with one more state, and is lost. Two minutes later its ranges still have no owner, although the old workers are well.

## Cause
The old workers cannot read what the new code wrote, or would erase it, so `UpgradeRule` gives them none of its keys. State is not rewritten by an upgrade, so nothing is left in the old format to go back to.

## Fix
The ranges now go to [any spare that can read them](bug-C1-failover-in-mid-upgrade.md), and `status` says what they wait for. With no such worker, the only choices are to wait or to give a wrong answer,
as [A10](bug-A10-old-workers-erase-a-new-field.md) did.

So the case is now made rarer. A spare whose writes no other worker could read is given no ranges until a second can (`Candidates.needsASecond`). A `drain` that would need it is refused, and `status` says why.
A job of one worker does not wait, nor does one that is [short of workers](bug-X21-lone-new-worker-is-never-used.md) or has no fit old worker left. `upgrade` starts the second worker itself, also for a job of one, and takes a savepoint before the first move, so there is always a way back from a new format.

A one-way change can no longer be tried on one worker without a spare. `upgrade` takes as much longer as a savepoint does, and the savepoint stays until it is deleted.

What is left cannot be fixed by any choice of owner. Once new code has committed a value that only it can read, and every process with that code is dead, no live process can compute that key's next result.
Only starting the new code again helps. An old worker could fetch the new jar and restart with it, but it lacks the new version's parameters, secrets and Tidewater build, and would run whatever the store holds. That is the work of whatever restarts workers.
An `upgrade` that is interrupted before its savepoint is complete takes it when it is run again, since it has [started no new worker](bug-TO1-savepoint-of-an-upgrade-has-the-new-format.md) by then.

## Test
`UpgradeFailoverTest.aLoneWorkerWithTheNewCodeIsGivenNothingSoItsDeathStrandsNothing` has the first reproduction, and `SavepointsIT` the savepoint.
`UpgradeFailoverTest.noOldWorkerIsGivenTheRangesOfTheLastWorkerWithTheNewCode` asserts the rule, and the test after it that the wait ends.

## Attacked
The rule broke PR54 under a rescale and a failover, which is [X21](bug-X21-lone-new-worker-is-never-used.md). So a rolling restart, which stops an old worker before a second new one is there, again uses the first new worker alone.
The refused `drain` breaks no promise. It changes nothing and says what to do, and PR66 allows an upgrade to be refused.

An `upgrade` that was killed as its first worker started took no savepoint when it was run again, and so left no way back. `SavepointsIT` now interrupts its upgrade in that way.
One-way upgrades on real processes, of jobs that began on `6bfbb9f` and on `8f8842b8`, took their savepoints and counted every event once.
