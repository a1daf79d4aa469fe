# H2. A held-back batch stayed good for too long if a node and the journal's broker shared a wrong clock

**Fixed.** Rank 3, wrong answer.

## How it showed
Found by a reviewer who attacked the fix of [K24](bug-K24-skipped-record-comes-late.md).
In the simulator, a worker and the journal's broker were twenty minutes ahead, as if they shared a machine. The worker's batch was held in its socket, and an operator skipped it. It came after its successor's record.
If the two were a day ahead and the batch was held for a day, it was written twice.

## Cause
Only its stamp stops a late batch, and a stamp was checked against two clocks. Neither was that of the output's broker, which judges it.

## Fix
The Kafka client now reads the clock of each broker that it publishes to, and lowers a stamp that is over two seconds ahead of that broker. No other clock matters, so any number of them may be wrong.

Kafka has no request for the time, but a broker that refuses a stamp says which stamps it would take just then. So the client sends it one record from 1970. That batch also has a producer epoch of -2, which Kafka refuses
after it has checked the stamp. It is therefore never written, even if it is held up until the topic has lost its limit. A write to one of the job's own topics was weighed, but the output's broker may lead none of them.

A reading is carried forward by the monotonic clock, and it vouches only for evidence that came after it. Otherwise a machine that was frozen between the two would find its wrong stamp right.
A worker reads the clocks when it checks its outputs' settings, and again each hour. A batch for a broker that had not been read is not sent, and its publisher searches.

What it cost:
- Each reading is a refused write, so the broker logs an `InvalidTimestampException` as an error and counts a failed request. That is once an hour for each node and broker, and once a minute while stamps are being lowered.
- A controller's first batch for a broker costs a second search. So does a worker's, if that broker led none of its outputs when it last looked.
- It relies on the wording of Kafka's refusal, which is tested on 3.9 and 4.4. A broker with another wording is not asked again. The node logs a warning, and checks its stamps for that broker against two clocks only, as before.
- No stored format changed.

A broker whose own clock is set back after it was read keeps batches good for that much longer, as it always did. A topic that has no limit on old stamps tells no time, and no stamp protects it anyway.

## Test
`LateOutputTest.aSkippedRecordDoesNotComeLateThoughItsNodeSharedAWrongClockWithTheJournalsBroker` first showed the bug, and now passes with the same assertion.
`HeldBackOutputTest.aBatchIsNotTakenTwiceThoughItsNodeAndTheJournalsBrokerWereBothADayAhead` has the repeat, behind a cut and in a frozen machine. All three fail if stamps are not lowered.
`LogContract.aStampThatIsAheadOfTheOutputsBrokerIsLoweredAndReadingItsClockWritesNothing` and `KafkaLogIT.theBatchThatAsksForABrokersTimeIsNotWrittenEvenIfItsStampIsTaken` hold Kafka 3.9 and 4.4 to it.
The latter sends the batch to empty topics with no limit: a plain one, one with `LogAppendTime` and a compacted one. `LeaderClockTest` has a broker that was behind and is set, and a frozen and a suspended machine.

## Attacked
On real processes under TLS, ACLs and a quota, a worker and each of three brokers in turn were set two hours ahead, and back. Results came within about a second each time, with no endless searching. Their stamps were those of the output's broker, so none was refused for long or was old enough for retention.
The same shared clock did expire state, which is [H20](bug-H20-worker-and-journal-share-a-wrong-time.md). The path for an unknown wording was only read, and the cost of a new owner's first batch was not measured.
`outputs.pml` has no clocks. Its mutant `stampByBrokersClock` already stands for any stamp that is ahead of the output's broker, so no second one was added.
