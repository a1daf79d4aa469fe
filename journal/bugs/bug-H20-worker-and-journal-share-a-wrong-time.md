# H20. A wrong clock that a worker shared with its journal's broker expired state and made events late

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a reviewer who attacked the fix of [H2](bug-H2-node-and-broker-share-a-wrong-clock.md).
A job dropped orders that it had seen in the last hour. On real processes, its worker and the broker of its journal were set two hours ahead together, as if they shared a machine. All 300 orders then went through a second time.
In the simulator, timers also fired early, a clock that was behind wrote state that expired too soon, and an idle watermark ran ahead and made a sound event late.

## Cause
[K3](bug-K3-clock-jump-expires-state.md) compares the worker's clock with one broker's, and took an agreement of the two for the truth.

## Fix
A term of a job with timers, a time to live or event time now compares its clock with every broker's, by the probes of [I2](bug-I2-brokers-clock-blocks-a-new-worker.md). It does so when it begins, after each jump of its clock, and once an hour.
It makes no call until that poll is answered. If a broker surely differs, and no majority of two or more agrees with the worker, that broker's time takes the place of the journal's. K3's rules then apply:
- After a jump, the monotonic clock shows who is right, and the job goes on.
- If the clock was wrong from the term's start, or has drifted away from most brokers, timers and idle watermarks go by the earlier time. State with a time to live blocks its range until the clock is set, and `status` says so.

What it cost:
- One small append to each broker for each term and hour, and every 15 s during a dispute. Those that land in a partition of the journal which no term uses stay until one does.
- A new term waits for one round trip, which it makes beside its first commit. It waits up to a request's timeout if no majority of the brokers answers.
- One right broker against one wrong one now blocks a new worker's expiring state even if the right one leads its journal. Nothing tells that run from one in which the worker shares a wrong clock with that broker.
  Only brokers that lead a partition of the journal are asked, so one that has just come back counts once Kafka has given it its partitions again.
- Each reading of processing time takes one more reading of the monotonic clock. No format changed.

A wrong time that most brokers share with the worker, or all that it can reach, is still taken for right, since no clock says otherwise.

## Test
In `TimeUnderFaultsTest`, `aWrongClockThatTheJournalsBrokerSharesExpiresNoStateAndFiresNoTimer`, `aWrongClockThatTheJournalsBrokerSharesMakesNoEventLate` and `aClockThatTheJournalsBrokerSharesAndIsBehindShortensNoTimeToLive`
have a jump and a restart each. All eight cases fail without the polls.

The first reproduction was run again, with three brokers under TLS, SCRAM, ACLs like those of `deploy/kafka/acls.txt` and a quota. The worker jumped with each broker in turn, and then started two hours ahead with each. No order came twice.
It blocked where its clock had never been confirmed, and went on when the clock was set. The trial `clocks` passed with seed 9711, at 300 events a second.

The polls changed the simulator's timing, and `aFollowerThatFaltersNowAndThenDoesNotKeepAPartitionFromGoingIdle` then failed. Without polls it failed too, on 6 of 12 other seeds.
The question whether a slow write was over began a partition's whole wait for idleness again if it came too soon, and each sample that saw the same write took 20 s off its quiet time. A slow write now costs those 20 s once, and the test is unchanged.
