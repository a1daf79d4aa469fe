# K28. A watermark could pass the first records of a new partition that only one broker had

**Fixed.** Rank 2, wrong answer.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
It was found by reading. A test on real brokers confirms the cause: with the only broker of an input frozen, the other two are taken as proof that it has not grown. The wrong result itself has not been seen, since it also needs those two to lag behind.

## Cause
A stage with event time uses a read once all brokers but one have said that the topic has no further partition. That is proof only if every acknowledged record is on two brokers.

## Fix
`PartitionProbes` spares one broker only if it knows that the topic has several replicas and a `min.insync.replicas` above 1. Otherwise every member must answer.
A broker that Kafka has fenced is no member. That is safe, since whoever has heard of the fencing has also heard of each partition that the broker led.

**Cost.** On such an input, a stage with event time goes at the pace of the slowest broker. It stands still until a dead one is fenced, and for as long as its worker cannot reach a live one.
Each worker makes two small requests for each such stage's input every ten seconds.

**Not covered.** Producers that use `acks=1`, which no reader can see, and whose records Kafka itself may lose. A `min.insync.replicas` of 1 is not seen for ten seconds after it is set, or at all without the right `DescribeConfigs`.

## Test
`LoneCopyIT.growthIsNotRuledOutWithoutTheOnlyBrokerThatMayHaveANewPartitionsRecords` fails without the fix. Its brokers now have long sessions, so that it does not depend on when the frozen one is fenced.

## Attacked
With its leader frozen, growth was not ruled out for a topic of one replica with `min.insync.replicas=2`, for one of three replicas with 1, or for one whose setting had been lowered 13 s before. A sound topic still got its answer.
