# TU2. The way to add `erasedBy` to a function with timers did not keep each partition's watermark

**Fixed.** An import with `--start exported` takes a second `--start` for the stages that the export lacks, so the others keep each partition's watermark.

## How it showed
Found in an outside test of the fixes for backups, skips and upgrades. The tester followed the refusal of PB10: stop at a savepoint, export it, and import it with the new code and a file of offsets. A late event then reached the output.

## Cause
Only `--start exported` keeps watermarks, and it was refused when the new code had a stage that the export lacked.

## Fix
`StartsWithNewStages`. As in a change of the graph, a new input begins at the highest watermark of the exported stages that it leads to. PB10's refusal now gives these options.

## Test
`ImportedFieldsTest.codeWithANewStageKeepsEachPartitionsWatermark`.

## Cost
None at run time. The new inputs' offsets are looked up only once the files have been read.
