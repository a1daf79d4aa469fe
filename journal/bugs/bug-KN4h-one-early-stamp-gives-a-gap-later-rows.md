# KN4h. One event with an early timestamp gives all senders later broadcast rows in the next gap

**Open.** Their clocks are right, and the job is healthy. It is what remains of [KN4a](bug-KN4a-merged-partitions-see-a-later-table.md).

## How it showed
It was found in an outside audit of 47b3386f1. In the simulator, one event was 30 s old when it reached Kafka. After a full stop, all 20 lookups of another key saw later rows.

## Cause
The allowance does not go by the sender that stamped a record. So that a slow one misses no change, every lookup in a gap gets the allowance for the worst clock of the ten minutes before. An attempt to keep that allowance by key failed, as KN4a's page tells.

A record that arrives in the gap with a timestamp from before it does the same to windows, and to events behind a `keyBy`, if it raises its partition's watermark. The timers that it fires must see the gap's end, and later ones never see less. [TE1b](bug-TE1b-a-straggler-spoils-a-gap.md) has the options.

## What a fix needs
A read now names each record's producer, so the allowance could be left out for those that the job has seen to be sound. A slow sender that starts again gets a new id, so it is the sound ones that must be listed. A gap ends with a new owner, so every checkpoint would need that list, and a bound on it. That was not tried.

## Test
`GapsInTheTicksTest.alsoIfOneEventBeforeItWasStampedEarly` is expected to fail. It passes without that event. So is `StampsInAGapTest.soDoesOneThatRaisesTheWatermark`.

## A way around it
Leave a controller running, or give both topics `LogAppendTime`.
