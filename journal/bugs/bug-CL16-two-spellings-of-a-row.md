# CL16. A join can keep the older row of two spellings

**Open.** If a table's sender has written a row under two spellings of its key, such as JSON fields in another order, a `join` that loads the table or is behind can keep the older row, or one that was deleted. When a table's sender changes its spelling, fill a new topic.

Found in the test kit with the fix of [CL13](bug-CL13-spellings-of-a-key.md). It was first written down as a limit. [The check of such limits](../decisions/what-the-job-cannot-know.md) found that the answer can be known.

**Cause.** Kafka puts the two spellings in different partitions, and the join takes a row's changes in the order in which they reach its internal topic.

**What a fix needs.** With sound clocks, the timestamps order the two changes. The load of [a table whose topic has grown](../../docs/changing-inputs.md#a-table-whose-topic-has-gained-partitions) already sorts one key's rows from several partitions.
A row would have to keep its timestamp and its partition, and so would a deletion until the other partitions have passed it. No fix has been attempted.

**Test.** `SpellingsOfARowTest.itAlsoDoesIfTheSenderHasChangedItsSpelling` is expected to fail.
