# R6. A late request of a deletion destroys the next import of that id

**Open.** Rank 2, lost data. A request of `savepoint delete` that the store carries out late can destroy a savepoint that has since been imported under the same `--id`. Give each import a new id.

## How it showed
On real processes and S3, one `DELETE` of a manifest was answered with 504, and carried out 25 s later. By then the id had been imported again and was complete. It turned incomplete.

## Cause
A savepoint that a job takes has a random id, but `--id` lets an import use the names of a deleted one again.

## Fix
Nothing has been tried yet. Leave a tombstone, and refuse an `--id` that has been deleted.

## Test
`ImportTest.aLateRequestOfADeletionDoesNotHarmTheNextImport` is expected to fail.
