# Q9. Shards that were given different files of offsets made a complete savepoint

**Fixed.** Rank 2, lost data.

## How it showed
It was found by a reviewer, in an attack on [R4](bug-R4-latest-differs-between-shards.md), and a test confirmed it. A script that looks the ends up for each shard, and gives them to `--start` in a file, has the later shards skip what was sent in between.

## Cause
A shard keeps only the offsets of its own partitions, and the shards compared only their state and their watermarks.

## Fix
The hash that they compare now covers all the offsets, except with `--start earliest`, where retention may move them between two shards. Shards of one import must be of the same build.

## Test
`ImportTest.shardsThatWereGivenDifferentOffsetsAreNotJoined`. Without the fix those shards were joined.

## Attacked
With the fix taken out, its test failed. A shard with `--start earliest` was not joined to one that had been given the same offsets in a list.
