# OS2. A request quota makes gaps

**Open.** Lookups then get the rows of another time. `status` names the quota, but does not say that results are wrong.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. With `request_percentage=2`, 125 of 286 lookups missed an acknowledged change, in calm too.

## Cause
That of [OS1](bug-OS1-a-distant-kafka-makes-everything-a-gap.md). Kafka pauses a throttled client's requests for metadata and offsets too, for up to a second, and a tick waits 0.2 s.

## Test
`GapsInTheTicksTest.alsoUnderARequestQuota` is expected to fail. `windowsHaveTheirPricesIfKafkaIsNear` is the same with no quota.

## A way around it
Raise the quota until `status` no longer says that the job is throttled.
