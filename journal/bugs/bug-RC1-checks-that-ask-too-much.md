# RC1. A slow follower and a small limit on batches together make a job fall behind

**Open.** An output partition takes one batch at a time, so with a `max.message.bytes` of a few kilobytes and a follower that takes seconds, results come too slowly. None is wrong, and the job catches up afterwards.

Two of [the release checks of 0.2](../runs/promise-checks.md#the-release-checks-of-02) failed for three causes. The second and third were the system's bugs, and are fixed.

## Small batches behind a slow follower
`chaos --operations` failed P15 with seed 8004: 172 meters lacked results after 120 s of the drill with a slow follower.

The storm had left the outputs with `max.message.bytes=2143`, which the seed draws from 2,000 to 8,000. A write took about 5 s, and [a partition takes one batch at a time](../../docs/faults.md#slow-brokers-and-quotas).
The broker's segments show that `usage-0` took a full gzip batch of about 54 records every 5 s, with no gap. That is 10 results a second, while about 165 events a second came to each partition.
The engine threads were mostly idle, and `status` named the outputs. The job caught up 20 s after the drill.

So this was a real outage, which the drill's goal cannot be met in. The drill asks for the results of all the input that has come, and how much comes depends on whether the slow broker holds up the producers too.
Its hardest case passed later in the same run, when 200 input records took 15 s to come.

## A late status taken for a lost plan
The outside check failed PR52 with seed 8008. One status, which was asked for 0.12 s after plan 19 had been answered, showed plan 18. The leader had not changed, every status that was asked for later showed at least plan 19, and the next order got plan 20.

The control log's broker had been paused, and statuses had just taken up to 4 s. While that log is slow, `DurableReplies` answers with the latest status that has become durable, [as the manual says](../../docs/faults.md#slow-brokers-and-quotas).
The record does not keep a status's problems, so that this one said it was late is inferred. The judge allows for no late status.

**Fixed.** Before it answers an order, `DurableReplies` now prepares a late status with that plan, which becomes durable first. That costs one more status for each plan while the log is slow. `LateStatusTest` showed plan 1 after plan 2 had been answered.

## Workers that start before their topic exists
The same run failed PR42 twice. `Changes.changeGraph` restarts a controller and the spare workers on the new graph at the same moment, and leaves it to that controller to create `tidewater.main.to.audit`.
Two workers were quicker, and exited with "has no topic tidewater.main.to.audit; create it first". They were started again, and the graph changed.

A worker took a listening controller for proof that the topics exist, but that controller may have the old graph.

**Fixed.** A worker waits for a missing topic, and its log names it. So a misspelt topic no longer ends a worker either. `WorkerBeforeItsTopicsIT` fails without the fix.

## What is left
The small batches. Several batches in flight on one connection would not end that, since a broker reads no further request from it until it has answered the last.
What could is to send all but the last batch of a burst with `acks=1`. An election may then drop any number of answered batches, and the search for a failed worker's last results assumes one in doubt. It has not been tried.
Otherwise the drill's goal would have to follow from the limit and the time of a write: each write must bring a full batch until the backlog has gone.

In one run of that check, `status` also said healthy while a partition had given no result for 42 s. That has not been traced.

## Test
`SmallBatchesTest` is expected to fail.

## What a fix needs
It was left out of 0.3.0, since it changes the rule that keeps a result from being written twice.

1. Several unconfirmed batches for each partition, of which only the last waits for the followers.
2. A search after an election or a failover that finds how many of them the partition has kept. `OutputRecovery` assumes that one is in doubt.
3. That rule in the model of outputs first, and a simulated broker that drops batches which it has answered.

Until then, raise the output's `max.message.bytes`. A partition takes at most that many bytes for each write's round trip.
