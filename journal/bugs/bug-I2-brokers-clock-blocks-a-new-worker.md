# I2. One broker's wrong clock stopped a job with a time to live once a worker restarted

**Fixed.** Rank 3, outage.

## How it showed
It was found by a reviewer, in an attack on [K3](bug-K3-clock-jump-expires-state.md), in the simulator. The time of the journal's broker went two seconds wrong, and the job went on. Then its worker was restarted, and gave no result until the clock was set.

## Cause
A term that has never seen the two clocks agree could not tell which is wrong, and asked nobody else.

## Fix
Such a term now appends a probe to one journal partition of each broker, and compares the stamps on the answers with its own clock. If at least two brokers agree with it, and they are most of those that answer,
its clock counts as right, just as if its journal's broker had once agreed. One broker is not enough, since it may share the worker's machine. For that reason the controller's clock is not asked either.

Since [H20](bug-H20-worker-and-journal-share-a-wrong-time.md), a term also asks while the clocks agree. A worker in doubt asks at once, and in the end every 15 s. A worker whose partition gets the probe reads it back before its next commit counts. No format changed.

The worker still waits if fewer than two brokers vouch for it, as when its own clock is the wrong one, or another of three brokers is down. With one right broker against one wrong one, nothing tells that run from one in which
the worker shares a wrong clock with the broker that agrees. It goes on by itself when the third broker is back.

## Test
`TimeUnderFaultsTest.aBrokersWrongClockDoesNotStopAWorkerThatRestarts`, in both directions, fails without the fix. Its journal now has a partition on every broker, as a real one has.
`oneBrokerThatSharesAWorkersWrongClockDoesNotVouchForIt` fails if one broker is enough. `LogContract.aComparisonOfClocksTellsTheDistanceAndTeachesNoTime` runs on Kafka 3.9 and 4.4.

## Attacked
On real processes under TLS, ACLs and a quota, each of three brokers in turn was 40 s ahead while the worker restarted. In one run the job went on within 7 s each time.
In a second, the broker whose clock had just been set back lost its partitions, so that only two led any of the journal's. That is one against one, and the job waited as described above, with no wrong result.
A probe is no fence. Probes in a partition that no term uses were not trimmed, which is [H22](bug-H22-probes-in-unused-journals.md).
