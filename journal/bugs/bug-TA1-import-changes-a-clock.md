# TA1. An import let a time to live change its clock

**Fixed.** Rank 2, lost data.

## How it showed
Found by a tester of earlier fixes, who had written none of the code.
An unedited export of state that expires in event time was imported with code whose time to live is in processing time. Live state was deleted, and a count went 1, 2, 3, 1.

## Cause
Since [TO3](bug-TO3-import-drops-fields.md) an import lets a state change its layout if all its cells are rebuilt from their fields. A rebuilt cell still has its exported `expires`.

## Fix
A changed clock is refused whether or not bytes are kept. Whoever has rewritten every `expires` removes `writers` from the export.

## Test
`ImportedFieldsTest.aTimeToLiveKeepsItsClock`. Run again on real processes, the import was refused.

## Attacked
A new tester, on real processes, reran the first case, which held.
