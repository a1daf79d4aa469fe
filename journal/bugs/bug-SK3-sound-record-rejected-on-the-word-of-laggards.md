# SK3. A sound record could be rejected when only one broker knew of a growth

**Fixed.** Rank 2, wrong answer.

## How it showed
It was found by reading, and `verify/model/denials.pml` without `askTheController` gives the run. It has not been seen on real brokers, where all but one would have to lag behind.

## Cause
A record was rejected as misplaced once all brokers but one had denied a further partition. That shows that no such partition has a record, which is all that a watermark needs.
But the last broker may already have told a producer, whose sound record in an old partition then became a dead letter. A stage with event time asked nothing more either.

## Fix
Rejecting has a question of its own, `TopicAdmin.isAnnounced`. It needs every broker, or [Kafka's controller in place of the last](bug-SK1-misplaced-record-waits-for-a-silent-broker.md).
Reads do not wait for it. The price is that without the right `Alter` on the input, any silent broker now holds up a range that has a misplaced record.

## Test
`SilentBrokerTest.aRecordThatWasPlacedByANumberWhichOnlyOneBrokerKnowsIsNotRejected` fails with the old question, which is a planted bug.
