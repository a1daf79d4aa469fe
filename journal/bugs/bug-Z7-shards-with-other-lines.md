# Z7. Shards that were given different files about the same keys made a complete savepoint

**Fixed.** Rank 2, lost data.

## How it showed
It was found by a reviewer, in an attack on [R5](bug-R5-partial-import-called-complete.md). Each of two shards was given one day's file, with a line for each of the same keys. The savepoint was complete, and every key lacked a day.

## Cause
The shards compared only how many lines they had seen, and their keys.

## Fix
The hash that they compare now covers each line's bytes. It costs a checksum for each line. Shards that read files must all be of this build.

A generator is not asked for the state of another shard's keys, so that cannot be compared. It must write the same state whichever shard runs it.

## Test
`ImportTest.shardsThatWereGivenDifferentLinesOfTheSameKeysAreNotJoined`. Without the fix those shards were joined.

## Attacked
By reading, blank lines and the way that the input is cut into files do not change the hash. It did not cover the offsets to start at, which is [Q9](bug-Q9-shards-with-different-offsets.md).
