# Q3. An import of only the middle of an export was called complete

**Fixed.** Rank 2, lost data.

## How it showed
It was found by a reviewer who read the fix of [R5](bug-R5-partial-import-called-complete.md), and a test confirmed it. An export was cut into three files, and the second alone made a complete savepoint.

## Cause
With neither the first line nor the last, the file passed for a hand-written one, which need not say how many cells it has.

## Fix
An export gives each cell an `offset`, which an import does not need. Cells that have one are now refused without an export's first and last lines.
Whoever filters an export on purpose keeps those two lines and corrects the count, or removes `offset`. Hand-written files still say nothing of how many there should be.

## Test
`ImportTest.theMiddleOfAnExportAloneIsRefused` failed before the fix.

## Attacked
With the fix taken out, its test failed. An export was cut into three files. The first or the last alone, any two of them, and all three with the middle one twice were refused. All three together were imported.
