# OD2. A grown table keeps a stale row if one of its writers has not heard of the growth

**Open.** After a backlog, a `join` can go on giving a row that was replaced. The job is healthy.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A table went from one partition to two. One of two stock writers still used the old number, as producers do for up to five minutes. Both changed 100 rows, 3 s apart, while the worker was away. 38 rows stayed stale. 9d552cb60 fails too.

## Cause
That of [OD1b](bug-OD1b-a-rekeyed-table-keeps-a-stale-row.md): a row's changes lie in two partitions, and `AlignedJoin.take` keeps the one that it reads last. `RowSpellings` cannot tell the writers apart, since they spell alike.

## Test
`OrderOfRowChangesTest.AGrownTableWithAWriterThatIsBehind`. `alsoAfterABacklog` is expected to fail. A job that keeps up passes.

## A way around it
Restart the table's writers when you add partitions. A stale row is right again after its next change.
