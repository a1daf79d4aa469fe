# Q2. `--skip-lost-input` also let a job start on an unfinished copy

**Fixed.** Rank 2, lost data.

## How it showed
Who found it is not recorded.
It was found by reading, and the simulator confirmed it. An operator who had accepted a few lost records with `--skip-lost-input` could start a job on a topic whose copy had failed halfway. Nothing was said, and all the records that had not been copied were skipped.

## Cause
`Starts.checkCopy` took the option for consent to both.

## Fix
The option no longer has any bearing on that refusal. Whoever cannot copy again, because the old input is gone, can delete the copy's note from the store, which the refusal names.

## Test
`StopAtSavepointTest.aFreshInputWhoseCopyHasNotFinishedIsRefused` now tries it with the option too, and the job started without the fix.

## Attacked
By reading, every copy goes to a topic of another name, so the refusal also covers a savepoint that has no topic ids.
With the fix taken out, its test failed. The refusal held with every other option of a start given, on a topic with twice the partitions. It did not hold from a second savepoint of the same stop: see [Z14](bug-Z14-unfinished-copy-of-another-savepoint.md).
