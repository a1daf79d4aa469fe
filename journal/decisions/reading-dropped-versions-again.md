# Reading a broadcast table's dropped versions again

**Problem.** A worker keeps the last 32 MiB of a table's changes, which is about 70,000 small ones. A call that needed an older row asked an operator, whose only answer gave it a later row. In an outside test of 47b3386f1, writing 100,000 rows again blocked all 8 ranges of a job that kept up ([WD1](../bugs/bug-WD1-reloading-a-broadcast-table-blocks-the-job.md)), and so did a growth beside 3,000 changes a second ([SX4](../bugs/bug-SX4-a-loading-worker-is-given-ranges.md)). Kafka had every row.

| option | why it lost |
| --- | --- |
| Keep more | Any limit is reached by a longer backlog. |
| Stop reading the table while a range still needs the oldest change | One blocked range would stop all others, and a range that arrives by a move needs what has gone already. |
| Load the whole topic again, and keep another 32 MiB of it | It knows all that the first copy does of compaction. But each 32 MiB costs a whole load. In SX4 a load took 50 s and would have given 23 s of changes, so the job would never catch up. |
| **A second copy that moves with the backlog** | It was chosen. |

**How it works.** A call first looks in the first copy, which is enough for any row that has not changed since. Otherwise the call ends, and its range waits. `DroppedVersions` reads the topic from its start up to that version and a little beyond, and moves on as the ranges do. It serves them as a lift does: forwards while anybody ahead wants it, and then again from the start. It is freed a minute after its last use.

**Compaction.** The first copy doubts a row when it finds the key's next record behind a gap. The second may never read that record. So it trusts a version only if the topic has no gap, or if a count of rows that the range has recorded agrees with its own. Failing that, it trusts only a row that lies behind the last gap.

**Times.** In a gap, timestamps choose the version, and the times of the changes were dropped with them. The first copy then gave too early an offset, which did no harm while every changed row was a question. We first meant the second copy to seek by time. But the sender of a `keyBy` needs the offset too, and has no call that could wait. So `ChangeTimes` keeps the times apart, at 16 bytes for each millisecond that had a change.

**Cost.** While it is in use, a worker holds a table and its history twice, and a range waits for one more reading of the topic. A call that is made again repeats its requests to services. The times take up to 20 MB for a very busy table. A call that keeps up does nothing more.

**What still asks, though Kafka may have the row.** None of these has a test.
- A call in a gap, if the table has since changed in over a million different milliseconds. After `order-join --by stamps`, or below level 3, the limit is 65,536.
- A call whose version took over 64 MiB, with the tombstones that a table of several partitions must keep while it is read.
- Below level 3, a call whose time is in doubt.

A dry call cannot wait. One that meets a dropped row lets its record's time count, as it does at a pending schema.
