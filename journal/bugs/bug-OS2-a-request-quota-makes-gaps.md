# OS2. A request quota makes gaps

**Open, in part.** No lookup misses a change any more, and sound clocks get their rows. But while a quota pauses the job and some sender's clock is slow, all lookups get rows that are later by up to two rounds of ticks.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. With `request_percentage=2`, 125 of 286 lookups missed an acknowledged change, in calm too.

## Cause
That of [OS1](bug-OS1-a-distant-kafka-makes-everything-a-gap.md). Kafka pauses a throttled client's requests for metadata and offsets too, for up to a second, and a tick waits 0.2 s.

## Fix
That of OS1; see [the decision](../decisions/a-slow-kafka-makes-wider-windows.md). A poll also waits out the pauses that a broker has announced.

## What remains
The outside script has such a sender, and still fails: none of 296 lookups missed a change, but 214 got rows from 1 to 11 s later. Kafka paused each request for a second, and a round is six requests in turn.
A round of two requests, the least that orders two topics, would still leave 2 s. Only more connections, each of which Kafka pauses by itself, would see more sharply, and they would evade the quota. The timestamps cannot help, since nothing says which sender stamped a record ([KN4h](bug-KN4h-one-early-stamp-gives-a-gap-later-rows.md)).

## Test
`GapsInTheTicksTest.alsoUnderARequestQuota` and `SlowKafkaTicksTest.norUnderARequestQuota`. `SlowKafkaTicksTest.norDoTheyUnderAQuotaIfAnotherSenderIsSlow` is expected to fail.

## A way around it
Raise the quota until `status` no longer says that the job is throttled.
