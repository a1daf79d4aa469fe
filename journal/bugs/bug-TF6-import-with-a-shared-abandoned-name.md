# TF6. An export could not be imported if one stage had abandoned a name that another keeps

**Fixed.** Rank 3, outage.

## How it showed
Found by a tester of earlier fixes, who had written none of the code.
Two stages kept a state `n`, and one gave it up with `--abandon-state n`. The unedited export was refused by the job's own code, because the other stage "declares the state 'n', which was given up".

## Cause
Since [TO3](bug-TO3-import-drops-fields.md) an import checks one state at a time. It took all other states out of the export's writers, but not out of the importing code. So the other stage's `n` seemed to have been abandoned and declared again.

## Fix
`EarlierWriters` takes the other states out of both sides. The check of all states together, which follows, is as it was. It costs nothing.

## Test
`ImportedFieldsTest.aNameThatOneStageAbandonedMayStillBeKeptByAnother` fails without the fix. It also shows that code which declares the abandoned state again is still refused.

## Attacked
A new tester, on real processes, reran the first case and imported twice. Wrong code was still refused.
