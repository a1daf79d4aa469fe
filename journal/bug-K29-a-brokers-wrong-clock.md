# K29. One broker's wrong clock can let a batch in twice

**Open.** Rank 2, wrong answer. If the journal's broker has a clock that is about `producer.id.expiration.ms` ahead (a day by default), and a cut holds a batch back for that long, its results come twice. Keep the brokers' clocks in step.

## How it showed
It was found by reading, and had two halves. One broker that was ahead moved idle watermarks, and made events late. [A15](bug-A15-outage-counts-as-idleness.md) fixed that.
The other half is that a wrong clock defeats the broker's memory of producers.

## Cause
[A batch is stamped](bug-B3-held-back-batch.md) with the time of the journal's broker, so that it is refused once a copy of it may have been forgotten. A stamp that is too far ahead is still good by then.
By the same argument, an output's broker whose clock leaps a day ahead and back forgets producers whose batches it will still take. That was not run.

## Fix
Nothing has been tried. The report proposed `message.timestamp.after.max.ms` for Kafka 3.9, where it is off by default. That does not help, on any version: the limit is judged when the batch arrives, and its stamp is then no longer ahead.
A stamp would have to be the lower of two brokers' times, such as the journal's and the output's.

## Test
`HeldBackOutputTest.aBatchThatWasStampedByABrokerWhoseClockIsFarAheadIsNotTakenTwice`, which is expected to fail. The simulated broker has that limit, of an hour, and a day that is shorter than that.
`TimeUnderFaultsTest.aBrokersClockThatIsAheadMakesNoEventLate` covers the half that is fixed.
