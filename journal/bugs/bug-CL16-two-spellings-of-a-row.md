# CL16. A join could keep the older row of two spellings

**Fixed** at feature level 3. A plain `join` orders a row's changes across the spellings of its key, and across its schema ids.

Found in the test kit with the fix of [CL13](bug-CL13-spellings-of-a-key.md). It was first written down as a limit. [The check of such limits](../decisions/what-the-job-cannot-know.md) found that the answer can be known.

**How it showed.** If a table's sender had written a row under two spellings, such as JSON fields in another order, a join that loaded the table or was behind could keep the older row, or one that was deleted.

**Cause.** Kafka puts the two spellings in different partitions, and the join took a row's changes in the order in which they reached its internal topic.

**Fix.** The join notes the spelling and the times of each row's latest change ([the decision](../decisions/spellings-of-a-key.md#the-order-of-a-rows-spellings)).

**Tests.** `SpellingsOfARowTest` and `JoinSpellingsTest`.

**What stays.** A row that was loaded below level 3 keeps its value until its next change. Compaction removes a tombstone in the end, and not the row under the other spelling, which a new job then loads.
