# CT5b. After a growth to no multiple, two spellings in one partition can change places

**Open.** Found while [CT5a](bug-CT5a-spellings-in-one-partition-change-places.md) was fixed, and shown in the simulator.

## How it shows
A topic with JSON keys grows from two partitions to three. Two spellings of a key then lie in one partition, and the stage gets the second record before the first.

## Cause
A front keeps its first number of partitions, and finds each record's by the sender's bytes. That keeps one spelling in order across the growth. But unless the new number is a multiple, one of Kafka's partitions feeds
several of the front's, and each goes at its own pace.

## What was weighed
To give each of Kafka's partitions to one range would let a key's records in its new partition pass those in its old one, which is worse. To keep both orders, a whole family of partitions must be one range, and a range cannot span partitions. Nothing was built.

## The way around it
Grow such a topic to a multiple of its first number, or put `inTimeOrder()` before the operator.

## Test
`WholeFrontsTest.theyKeepTheirOrderOnceTheTopicHasGrownByHalf` is expected to fail.
