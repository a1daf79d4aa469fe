# R5. An import that lacks part of its input is called complete

**Fixed.** Rank 2, lost data.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested restores, imports, S3 and jobs with many partitions.
On real processes, two shards were each given half of 2,000 keys, and the savepoint was complete with 1,023. An export in three files was imported without the first, and was complete with 993.

## Cause
`ImportedShards` compares only the inputs and the schema. `ExportFiles` lets an end without a header pass, and never reads its count of cells.

## Fix
Each shard leaves a note of how many keys or lines it was given, the sum of their keys' hashes, and its watermark. `finish-import` refuses shards whose notes differ.
An import also refuses an export's end without its header, and another number of cells than that end gives. Whoever adds or removes lines must now correct that number, which the refusal states.

It costs one small object for each shard until the import is finished, and one hash for each line. Shards of an earlier build cannot be joined with those of this one.
Files that have neither a header nor an end, as hand-written ones do, say nothing of how many there should be.

## Test
`ImportTest.shardsThatWereGivenDifferentKeysAreNotJoined` and `anExportThatLacksItsFirstFileIsRefused` failed before the fix, and `anExportThatLacksAFileInTheMiddleIsRefused` is new. The first reproduction now has all its partial imports refused.

## Attacked
A file that was given twice in place of another, a missing range, and a shard with one line fewer were refused. Shards with different lines about the same keys were not, which is [Z7](bug-Z7-shards-with-other-lines.md).
An export that lacks both its first and its last file is still taken for hand-written lines.
