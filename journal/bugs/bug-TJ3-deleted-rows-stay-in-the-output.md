# TJ3. A join of tables left deleted rows in its output after a restore or a renaming

**Fixed.** Found in an outside test of 6e393418f, as TJ3, TJ6 and TP5. No release has it.

**How it showed.** A job started from a savepoint with `--allow-repeats`, and 187 of 300 rows that the lost job had published, and that were deleted since, stayed in its upsert output for good. The same happened when a join
got a new name to compute it again: rows stayed whose partners were deleted during the change, or which a new inner join no longer gave.

**Cause.** `JoinedRow` sent a tombstone only if its own state said that it had given a row. But the output is older than that state, and the rows on the way depend on timing, so a replay need not give the row again.

**Fix.** Each change that leaves a key without a row gives a tombstone, and the state `has-result` is gone. We weighed sending them only while a job repeats. An operator cannot tell when that ends, and a renamed join repeats nothing.

**Cost.** A join now gives one record for each change, whether or not there is a row. An inner join by key that loads N rows of one table before the other gives N tombstones before its N rows, so its output doubles, and after a
renaming readers see those rows go and come back. By foreign key the right table loads first, so only left rows without a partner cost one. A left join by key gives one for each right row that has no left one. Each change saves a read of state.

The simulator's checker had forbidden a tombstone for an absent row, and has lost that one rule. Kafka Streams sends such tombstones too.

**A ranking** of a table has no such hole after a restore: the first change that altered the old job's ranking alters the new one's too, unless an earlier one has. But a tombstone names no group. So a renamed ranking cannot
empty the result of a group whose rows were all deleted before it read them, just as a renamed aggregate cannot. The manual says to give it a new output.

**Test.** `TableJoinsTest.aNewJoinDeletesTheRowsThatAnEarlierOneMayHaveLeftInItsOutput`.
