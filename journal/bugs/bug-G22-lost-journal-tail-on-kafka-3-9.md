# G22. On Kafka 3.9 a failover took a restarted journal for one that could have lost nothing

**Fixed.** Rank 3, wrong answer.

## How it showed
It was found by a reviewer, in an attack on [E6](bug-E6-lost-commits-results-arrive-late.md). A lone 3.9 broker was killed and started again four times, and the journal stayed at leader epoch 0. In the simulator, a journal then lost a commit with no new epoch.
With the output offline, the failover did not wait for it, and a result was published twice. With the result held up instead, it was doubled in a job that called itself healthy.

## Cause
The safeguards of [G6](bug-G6-offline-output-and-a-lost-journal-tail.md) and E6 began only with a change of leader epoch.

## Fix
Once a controller has read from a broker that is older than Kafka 4.1, every failover counts as one that follows an election. It waits for every output, reads records for a forgotten producer, and asks the outputs again until no late batch can be taken.

On such brokers that costs availability and searches: a failover waits for an output that is offline, until `accept-loss`. Nothing changes on 4.1 or later.
It does not wait for a paused worker's last batches there, so that repeat is reported and not prevented, as is said under E6.

## Test
`LostTailsTest.aFailoverWaitsForAnOutputWhereABrokerCanLoseATailAndKeepItsLeaderEpoch` and `aLateResultIsReportedWhereABrokerCanLoseATailAndKeepItsLeaderEpoch` both fail without the fix. So does [the model](../../verify/model/tails.pml) without `doubtOldBrokers`.
On a real 3.9 broker, two frozen workers were then replaced in 3 s each, and every result was right.
