# TX7. A broadcast row with an older schema id stood in for a compacted one

**Fixed.** The job asks, as it does for any row that Kafka has compacted.

Found on real processes by a tester. No release had it. A row was 100 under one schema id, and then 200 under another. In an outage came an event and the row 300, and Kafka compacted the 200 away. The event got 100, and the job was healthy. That breaks PR86.

**Cause.** A load took any earlier record of a key for the predecessor of the next. Kafka compacts by bytes, so that holds only if both write the key alike. The recorded count of rows did not show the loss, since the old row was counted instead.

**Fix.** A change is unsure of a predecessor with other key bytes if a gap lies between them. A recorded count comes with the sum of its rows' offsets (`RowTally`), which shows whether a worker has found the same rows.

**Test.** Both cases of `BroadcastKeysTest.aRowWithAnOlderIdDoesNotStandInForOneThatKafkaHasCompacted` failed before. It follows the advice. `aRowWithAnOlderIdIsNoQuestionIfTheGapsCannotHaveHeldItsSuccessor` guards sound jobs.

**Cost.** Up to 45 bytes for each partition of a table in each commit, so 43 kB a round for each at 960 ranges. Each change that a worker keeps takes 24 bytes more.
