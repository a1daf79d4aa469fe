# Q5. A job started from a damaged savepoint, and stopped half way

**Fixed.** Rank 3, outage. A large savepoint is now [checked by the workers](../decisions/checking-a-restore.md) instead.

## How it showed
Found by a reviewer who attacked the fix of [K5](bug-K5-damage-in-the-store-goes-unseen.md).
It is what the fix of [K5](bug-K5-damage-in-the-store-goes-unseen.md) left. On real processes, four bytes of a savepoint's run were changed, and a job was started from it. The job was created, and waited for good when it met that block.
By then it may have published other keys' results, which a start from another savepoint repeats.

## Cause
Only a running job's leader read its savepoints, and slowly. A start compared the runs' lengths.

## Fix
`SavepointCheck` reads every block of the savepoint, eight runs at a time, before the job is created. A block that fails its checksum twice refuses the start, and leaves the note that has the savepoint listed as unreadable.
No job exists then, so the same command works once the object is restored, or with another savepoint.

What it cost: a start takes as long as one controller needs to read the savepoint, and `up` gives up after three minutes. `--skip-savepoint-check` starts at once, as before.

What it does not cover: `savepoint list` reads no runs, so "complete" means that all are there and no damage is known. Damage that comes after the check blocks its range until the object is restored, and `status` names it.

## Test
`StoredStateTest.noJobStartsFromASavepointThatWasDamagedAfterItsJobEnded` failed before the fix. `aJobThatSkipsTheCheckWaitsAtTheDamageAndGoesOnOnceThatIsMended` has the option.

## Attacked
With the fix taken out, its test failed. Damage in the last bytes of a run refused the start too. So did a damaged run of a stage that is repartitioned, which this check leaves out.
