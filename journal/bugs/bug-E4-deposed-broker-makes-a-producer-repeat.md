# E4. A deposed broker made an idempotent producer write a batch twice

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by the check of the promises.
The trap `old-voter` of [the check of the promises](../runs/promise-checks.md), seed 9304 on `504c9d45`, failed PR2. The input held 14 events twice, in three partitions, from a stock producer with idempotence and `acks=all`. Nothing was lost, and the job did just what the log said.
In an earlier run of `kept-voter`, a stock consumer had read 24,124 outputs again as a paused broker woke.

## Cause
The batches had been written by a broker that was killed before it answered. Another broker woke from a pause of 15 s at that moment, and still took itself for their partitions' leader. It got those very sequence numbers,
and refused them as out of order, since it lacked the batches before them. A producer takes that as proof that a batch was never written, and sends it again under a new epoch, which the true leader cannot tell from new events.

Kafka 4's clients go to the deposed broker because they forget their metadata when they can reach no broker that they know. We steered a stock producer and consumer there: depose a broker and pause it,
let its successor write `d` without acknowledging it, pause the other two, and wake the first. The producer sent `a` to `e` once each. Each row is one run.

| broker | clients' `metadata.recovery.strategy` | what the consumer read |
| --- | --- | --- |
| without the fix | `rebootstrap`, the default | `a b c a b c d d e` |
| without the fix | `none` | `a b c d e` |
| with the fix | `rebootstrap` | `a b c d e` |

So one cause gives both the repeated write and the repeated read.

## Fix
A `tidewater broker` that is not the whole quorum holds a `Lease`, which the records of the quorum's log renew. It ends 2.7 s after the broker last knew its metadata to be current, which is before its session can run out.
Without it, `LeaseGate` closes each connection that brings a request, except on the quorum's listener. The gate reads the clock at each request, so it holds from the first one after a pause.

The gate is a principal builder, which Kafka calls for each request. An authorizer could have refused only some requests, but would have displaced the user's own. Holding requests would have tied up threads that other connections share.

It costs availability. While the quorum has no leader no broker serves anything, where reads, and some writes, used to go on. An election that takes over 2 s closes connections too, followers' as well, until about half a second after it ends.
An idle quorum writes five empty records a second, and not two. No format or protocol changed.

It does not cover:
- A Kafka that Tidewater did not start, or a broker with a `principal.builder.class` of the user's. [The docs](../../docs/brokers.md#a-broker-that-was-paused-or-cut-off) say what to set on clients.
- A broker that loses a partition while its session lives, as in a reassignment, and is cut off just before it hears of that. It answers for up to 2.7 s more, in which its successor would have to take writes and fail too.
- A machine whose monotonic clock stands still while it is frozen. Its broker answers for up to 2.7 s after it wakes.

## Test
`DeposedLeaderIT.itDoesNotTellAProducerThatASoundBatchIsOutOfOrder` gets `OUT_OF_ORDER_SEQUENCE_NUMBER` without the fix. It also checks that the broker answers again once the cut heals.
`LeaseTest` checks that updates that waited during a pause renew nothing. The trap was run again with seed 9304, and passed: the woken broker closed every connection until the quorum was back.

The other test of `DeposedLeaderIT`, `OperatedKafkaIT` and the operations of `tidewater chaos` check Tidewater's client against a deposed broker that answers. Their brokers now run without the gate, as a user's own would.

## Attacked
Three voters and a broker with no vote were run with SASL, and again on Kafka 3.9. With one voter killed, then a second paused for 6 s, and then all killed and started, they served again each time, and every acknowledged record was there.
With SASL they also did after a restart of all with one disk emptied. Setting voters' times of day an hour back and ahead closed no connection.

Slow disks kept a sound cluster from serving, and since the fix of [I4](bug-I4-slow-disks-close-brokers.md) brokers that can all reach each other serve even while the quorum has no leader.
[I5](bug-I5-lease-awaits-a-lost-tail.md) was a rarer wait.
