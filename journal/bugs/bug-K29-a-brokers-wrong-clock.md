# K29. One broker's wrong clock can let a batch in twice

**Fixed.** Rank 2, wrong answer.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
It was found by reading, and had two halves. One broker that was ahead moved idle watermarks, and made events late. [A15](bug-A15-outage-counts-as-idleness.md) fixed that.
The other half is that a wrong clock defeats the broker's memory of producers.

## Cause
[A batch is stamped](bug-B3-held-back-batch.md) with the time of the journal's broker, so that it is refused once a copy of it may have been forgotten. A stamp that is too far ahead is still good by then.
By the same argument, an output's broker whose clock leaps a day ahead and back forgets producers whose batches it will still take. That was not run.

## Fix
A second clock now has to agree. If the journal's time is ahead of the node's by more than the topic's limit, the publisher stamps the batch with the node's time. An early stamp is safe, since it can only be refused.
If the output's broker refuses it promptly, that shows the node's clock to be the wrong one, and the publisher goes by the journal's. A smaller lead repeats nothing, because the limit is at most a quarter of the expiry.

Always taking the lower time was weighed. A node whose clock is behind would then stall its outputs, or put its own time on results. `message.timestamp.after.max.ms` does not help either: it is judged when the batch arrives.

It costs a node whose clock is over five minutes behind one refused batch and one search for each term. While the journal's broker is that far ahead, each batch first reads the topic's limit.
It covers one wrong clock of the journal's broker or of the node, and not both at once, as when they share a machine ([H2](bug-H2-node-and-broker-share-a-wrong-clock.md)). An output's broker whose clock leaps a day ahead and back forgets its producers early, which is a wipe as in [K23](bug-K23-wiped-topic-and-a-late-batch.md).

## Test
`HeldBackOutputTest.aBatchThatWasStampedByABrokerWhoseClockIsFarAheadIsNotTakenTwice` first showed the bug. `aWorkerWhoseOwnClockIsFarBehindPublishesWithTheBrokersTime` covers the other clock.
`TimeUnderFaultsTest.aBrokersClockThatIsAheadMakesNoEventLate` covers the first half.

## Attacked
A lead within the limit defeated a skip, and a suspended machine was misled into trusting the broker. Both are fixed as [H1](bug-H1-skip-and-a-stamp-that-is-ahead.md).
One wrong clock that the node and the broker share still did harm, which is fixed as H2. With the second clock taken out, this page's first test failed. The fix of H2 now covers that case too.
