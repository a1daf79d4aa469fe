# R6. A late request of a deletion destroyed the next import of that id

**Fixed.** Rank 2, lost data.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested restores, imports, S3 and jobs with many partitions.
On real processes and S3, one `DELETE` of a manifest was answered with 504, and carried out 25 s later. By then the id had been imported again and was complete. It turned incomplete.

## Cause
A savepoint that a job takes has a random id, but `--id` let an import use the names of a deleted one again.

## Fix
A deletion leaves a tombstone before it deletes anything, and an import refuses an `--id` that has one, both when it begins and when its shards are joined.
So an import that is given up with `savepoint delete --force` needs a new id. A deletion by an older build leaves no tombstone.

## Test
`ImportTest.aLateRequestOfADeletionDoesNotHarmTheNextImport` was expected to fail. It now checks the refusal, and that another id works.

## Attacked
With the fix taken out, its test failed. The id of an import that was given up after one of its two shards was refused too.
