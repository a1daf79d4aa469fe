# PB11. Windows that were open when an upgrade added `earlyEvery` gave no early result

**Fixed** at feature level 2. Missing early results.

## How it showed
Found in an outside test of d85756c7. After the upgrade a new key got early results, and a key with an open window got none.

## Cause
`UpdatingWindows` took any window with an unreported change to have a timer.

## Fix
The cell says whether its timer is set, and a change sets one if not. The flag is the sign of the stored revision, because another component would
have made earlier exports unfit for import. The timer's tag names the revision, so it does nothing if a timer of d85756c7 has reported first.

## Test
`UpgradedWindowsTest.aWindowThatIsOpenWhenEarlyResultsAreAddedGivesThem`.

## Cost
`Feature.NOTED_EARLY_TIMERS`. An early timer's tag is two or more bytes longer. An export shows a negative `revision` while a result is awaited.
