# OD2. A grown table keeps a stale row if one of its writers has not heard of the growth

**Fixed** at feature level 4. After a backlog, a `join` can go on giving a row that was replaced. The job is healthy.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A table went from one partition to two. One of two stock writers still used the old number, as producers do for up to five minutes. Both changed 100 rows, 3 s apart, while the worker was away. 38 rows stayed stale. 9d552cb60 fails too.

## Cause
That of [OD1b](bug-OD1b-a-rekeyed-table-keeps-a-stale-row.md): a row's changes lie in two partitions, and `AlignedJoin.take` keeps the one that it reads last. `RowSpellings` cannot tell the writers apart, since they spell alike.

## Fix
A change now names its partition, so `RowOrder` can order the two; see [the decision](../decisions/the-order-of-a-rows-changes.md). That page also has the one case that stays as it was: two such writers before the job was created.

## Test
`OrderOfRowChangesTest.AGrownTableWithAWriterThatIsBehind`.
