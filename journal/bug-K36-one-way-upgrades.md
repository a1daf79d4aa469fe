# K36. In a one-way upgrade, ranges wait if every new worker dies, and the upgrade cannot be undone

**Open.** Rank 3, outage. If every worker with the new code dies during an upgrade that adds a state, a field or a format, its ranges wait until another starts, and a new format can be undone only from a savepoint. Keep a spare with the new code running during an upgrade, and take a savepoint first.

## How it showed
One worker is upgraded to code with one more state, and is lost. Two minutes later its ranges still have no owner, although the old workers are well.

## Cause
The old workers cannot read what the new code wrote, or would erase it, so `UpgradeRule` gives them none of its keys. State is not rewritten by an upgrade, so nothing is left in the old format to go back to.

## Fix
The ranges now go to [any spare that can read them](bug-C1-failover-in-mid-upgrade.md), and `status` says what they wait for. With no such worker, the only choices are to wait or to give a wrong answer,
as [A10](bug-A10-old-workers-erase-a-new-field.md) did. So a fix has to keep that from arising: refuse the first move to new code until a second worker has it, and have `upgrade` take a savepoint first. Neither has been tried.

## Test
`UpgradeFailoverTest.everyRangeHasAnOwnerAgainAlthoughNoWorkerWithTheNewCodeIsLeft` is expected to fail.
