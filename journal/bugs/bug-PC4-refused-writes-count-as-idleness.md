# PC4. An outage that stopped writes, but not reads, counted as idleness

**Fixed** for the outages of the topic. Rank 1, wrong answer. A transactional sender without a coordinator is [KN6](bug-KN6-senders-that-cannot-send.md).

## How it showed
Found in an outside test. With too few replicas in sync, 352 of 600 events were late. With the topic's other partition offline, 852 of 3,112 were.

## Cause
`ReplicationChecks` looked only for records that wait for a follower. A refused write leaves none, and another partition's failure counted as no wait.

## Fix
A partition that is out of reach for a second stalls its topic. So does one with fewer replicas in sync than `min.insync.replicas` (`InSyncReplicas`), if the job may read that setting.

## Test
`RefusedWritesIT`.

## Cost
One partition's outage holds the idle watermarks of its whole topic. While Kafka is well there is no new request. While a replica is out of sync, each worker with a quiet partition
asks for one setting every 5 s: at most 64 requests a second for a topic, with 320 workers. Output partitions do not count.
