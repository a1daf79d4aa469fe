# TA1b. After `--give-up`, a partition could stay without a leader for good

**Fixed.** Nothing was lost.

## How it showed
`StaleDiskIT` once failed so on a crowded machine. An outside test of d566e0a1f then showed it on real processes, as TA1, in two ways: with a pause of one broker for 12 s just after the quorum had formed, and with `broker.session.timeout.ms=18000`.

## Cause
`Leaderless.awaitFencing` waited 10 s for Kafka to miss the broker that was given up, and then took it to be alive. Its partitions still had a leader at that moment, so none was copied or elected, and nobody looked again.

## Fix
The wait ends only when Kafka has missed that broker, or when its address answers, which shows that it was given up in error. The broker says what it waits for.

Our first fix took an accepted connection for an answer, which a broker that hangs also gives (FK5).

## Test
`StaleDiskIT.alsoIfKafkaIsSlowToMissThatLeader`.
