# JX2. A paused worker took its last broadcast row for the predecessor of the next

**Fixed.** A worker that compaction has overtaken asks about a row whose successor it may have missed.

Found by reading, and shown in the simulator. No release had it. A worker was paused with a read under way, which brought it the price 4. Then came the price 5, an event and the price 2, and Kafka compacted the topic. The event got 4, and the job was healthy. That breaks PR86.

**Cause.** Every record beyond the last confirmed end counted as a survivor of the compaction, though the worker may have read it earlier.

**Fix.** A worker that follows a table notes how far it had come when it met the first gap. What it had read by then counts like the records before the confirmed end.

**Test.** `BroadcastBacklogTest.aPausedWorkerAsksIfKafkaHasCompactedTheSuccessorOfTheLastRowThatItRead` failed before. It follows the advice.

**Cost.** Nothing at any size. The worker also asks if such a row did survive, since it does not read it again.
