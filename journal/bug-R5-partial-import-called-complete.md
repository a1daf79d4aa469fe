# R5. An import that lacks part of its input is called complete

**Open.** Rank 2, lost data. An import whose shards were each given only a part of the input, or that lacks a file of an export, is called complete without those keys. Give every shard all the input, and export the result to compare its count of cells with the source's.

## How it showed
On real processes, two shards were each given half of 2,000 keys, and the savepoint was complete with 1,023. An export in three files was imported without the first, and was complete with 993.

## Cause
`ImportedShards` compares only the inputs and the schema. `ExportFiles` lets an end without a header pass, and never reads its count of cells.

## Fix
Nothing has been tried yet. Every shard sees every key, so keep their number and a sum of their hashes in its manifest, and compare them. Refuse an end without a header, and another number of cells unless an option says that the export was edited.

## Test
Two tests of `ImportTest` are expected to fail: `shardsThatWereGivenDifferentKeysAreNotJoined` and `anExportThatLacksItsFirstFileIsRefused`.
