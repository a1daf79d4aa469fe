# CT1b. A table loses a row that is deleted under one spelling and written under another

**Fixed.** A `join` finds no row for a key whose row exists, and the job is healthy.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. The table had one partition, the job one worker, and nothing failed. A sender moved 200 rows to another spelling of their JSON keys, each by a tombstone under the old spelling and then the row under the new. 90 rows were lost. 9d552cb60 lost none. A key's new schema id is such a spelling too.

## Cause
The tombstone and the row often have the same timestamp. `RowSpellings.Change.isOvertakenBy` then decides by `origin`, which is a hash of the spelling, although the partition has their order.

## Fix
At feature level 4, offsets order the changes of one partition. Elsewhere a deletion comes first if two timestamps are equal, and the hash is gone; see [the decision](../decisions/the-order-of-a-rows-changes.md).

## Test
`OrderOfRowChangesTest.ARowThatIsDeletedAndWrittenInOneMillisecond` and `ARowThatIsRespeltAcrossPartitionsInOneMillisecond`.
