# TO1. The savepoint that `upgrade` took to go back to could have the new format

**Fixed.** Rank 2, lost data.

## How it showed
Found by a tester of savepoints and upgrades, who had written none of the code. One of a job's two workers was killed, and `upgrade` then gave a state a new format. It said that it had taken a savepoint to go back to.
The old code was refused when it started from that savepoint, since the state was stored in the new format.

## Cause
`upgrade` started the first new worker and took the savepoint when that had joined, on the assumption that it was still a spare. A job that is short of workers puts it to work at once ([X21](bug-X21-lone-new-worker-is-never-used.md)).

## Fix
The savepoint is complete before any new worker starts. If that worker cannot start, as when the job refuses its code, the savepoint is deleted. After any other failure it is kept, and the error names it.

**What it cost.** An upgrade that is refused now takes as long as a savepoint does. The savepoint is older by the time that a worker needs to start. With no worker running there is nobody to take it, so `upgrade` refuses, and names `up` and `--no-savepoint`.

## Test
`SavepointsIT.theOldCodeStartsFromTheSavepointOfAnUpgradeThoughTheJobWasAWorkerShort` and `anUpgradeOfAJobWithNoWorkerSaysThatItCanTakeNoSavepoint` fail without the fix. The same class shows that three refused upgrades leave no savepoint, and that an interrupted one leaves exactly one.
The tester's case was run again, and the old code started from the savepoint.

## Attacked
A new tester, on real processes, reran the first case, and gave a local cluster ten commands among kills, with 37,000 events. That held.
