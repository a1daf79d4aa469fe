# C10. A worker that had missed an upgrade was admitted beside code whose records it could not read

**Fixed.** Rank 2, lost data.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested the control plane, savepoints and operators' procedures.
A job ran on code that read two formats of its internal records. A spare that wrote the new format joined, and then one that read only the old. A rescale put both to work, and about a tenth of the events went to the dead letters.

## Cause
`Vetting` checked that present workers could read a newcomer's records. It checked the other direction only against code that had been at work, which a spare's has not.

## Fix
`Vetting.conflict` checks both directions against every present worker. It costs nothing but that refusal.

## Test
`OtherCodeTest.aWorkerThatMissedAnUpgradeIsRefusedBesideASpareWhoseRecordsItCannotRead` fails without the fix. Run again on real processes, the oldest worker was refused, and no event went to the dead letters.

## Attacked
Run again on real processes, the oldest worker was refused beside the spare, all 5,000 results were right, and none was a dead letter. No other way in was found, by reading only.
