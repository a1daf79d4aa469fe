# TU2. The way to add `erasedBy` to a function with timers does not keep each partition's watermark

**Open.** Adding `erasedBy` before a function with timers takes an export and an import, which gives all partitions one watermark. Events that were late in a partition that was ahead are then on time.

## How it showed
Found in an outside test of the fixes for backups, skips and upgrades. The tester followed the refusal of PB10: stop at a savepoint, export it, and import it with the new code and a file of offsets. A late event then reached the output.

## Cause
Only `--start exported` keeps watermarks, and it is refused when the new code has a stage that the export lacks.

## What is left
The advice now names `--watermark`, which is exact only if the partitions agree. `--start exported` should take starts for new stages.

## Test
None yet; it was found too late for one.
