# TO6. After a state was given a time to live, its job's exports could not be imported

**Fixed.** Rank 3, outage.

## How it showed
Found by a tester of savepoints, exports and imports, who had written none of the code.
The export had two lines for one key and state. The import asked when the abandoned one expires, and an answer would have brought it back to life.

## Cause
An export names a state as its author does, so the abandoned cells of `n` and the live ones of `n.ttl` were both `n`. The import sorted them under that one name too.

## Fix
The abandoned cells have `"abandoned":true`. An import takes them as bytes under their stored name, given `--undeclared-state`, and never as the live state. An export of an earlier build must be made again.

## Test
`ImportedFieldsTest.cellsFromBeforeATimeToLiveStayApartFromTheLiveOnes`. Run again on real processes, the unedited export was imported.

## Attacked
A new tester, on real processes, added and removed a time to live, with two imports each. That held.
