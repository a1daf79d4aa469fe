# Z5. `JsonCodec` and the metering job rejected sound records because of the names in other records

**Fixed.** Rank 2, lost data.

## How it showed
It was found by a reviewer, in an attack on [A7](bug-A7-json-that-cannot-be-read.md). Of 5,000 small, valid records, each with one name of its own in a map, one was rejected after some 2,000 had been read.
Those names were made to collide, but a map with 20,000 keys such as `tenant-0000-meter-000000000001` could not be written either.
The metering job's own parser rejected a sound event with an unknown field in the same way, and an import refused such a map.

A value that was nested too deeply to be written blocked its range, although a sender can choose that depth. One that was just shallow enough could not be read by name or imported.

## Cause
Jackson keeps one table of the names that it has read, and throws when too many of them hash alike. When that happens depends on earlier records and on a random seed, so two owners could also decide differently.

## Fix
The codec, the metering job and the import read with that check off, also with a mapper of the job's own. The table is still bounded in size. A value that is too deep is a bad record, and reads and imports allow a few levels more.

**Cost.** Names that collide are found by a linear search, so a sender who makes them can slow its partition.

## Test
`JsonCodecTest.whetherARecordIsBadDoesNotDependOnThoseThatWereReadBefore`, `writesAndReadsAMapOfManySimilarNames` and `aValueThatIsTooDeepToWriteIsABadRecord` fail without the fix.
So do `EventCodecTest.ignoresUnknownFieldsWhateverOtherEventsHaveHad` and two tests of `JsonValuesTest`.

## Attacked
With the fix taken out, all six tests failed. 30,000 records with colliding names in a tree, in maps within a set and in unknown fields were read and written again.
