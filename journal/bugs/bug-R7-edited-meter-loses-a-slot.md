# R7. Editing a meter of 0.1 in an export drops its newest slot

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested restores, imports, S3 and jobs with many partitions.
On real processes, two meters had the same three slots, and only `late` was changed for one of them. Its next bill had two slots, and its sums for the day and the month never came back to the other's.

## Cause
`MeterCodec.decode` puts that slot into `slotToMigrate`, which the export shows and the import binds, but which `encode` does not write. The import does not check that an edited value comes back as it was given.

## Fix
The codec writes that slot, in the layout of 0.1, for as long as the meter has it, and the migration clears it. No other meter's bytes change, and the buffer for encoding one is 30 bytes larger.
The import still trusts a job's codec to write all that it reads. Until a meter's next event, a read of its `slots` still lacks that slot.

## Test
`EditedMeterTest` failed before the fix. In the first reproduction, given `--same-input` and `--allow-repeats`, the edited meter and the other now have the same bills and sums.

## Attacked
By reading, `encode` now writes every field that `decode` sets, for a meter of either version, and its buffer has room for them. Nothing was found.
With the fix taken out, its test failed. A meter with the largest possible slot came back equal in every field, and gave the same bytes again.
