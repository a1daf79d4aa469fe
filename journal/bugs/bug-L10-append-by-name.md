# L10. On Kafka 3.9, a fenced worker that slept through `replace-journal` repeated a commit's outputs

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested commits, outputs, inputs and the Kafka client.
A debugger stopped a worker as it sealed a commit. The worker was fenced, the journal was replaced, and filler took the new partition to the offset that the worker expected.
On waking it repeated 46 records. On Kafka 4.4 the same run was exact. K25 is an earlier report of the same bug.

## Cause
A commit that lands at the expected offset counts without anything being read. Before Kafka 4.1 a write names its topic only by name, and the client's route was from before its sleep.

## Fix
If a broker acknowledges an append by name, the client asks the same broker for the topic's id before it answers. A broker learns a topic's id before it takes writes for it.
So if it still has the old id afterwards, the record went to the old topic. No clock is involved. The control log's appends get the same check.

On brokers before 4.1, each commit and each control record costs one more round trip, whose answer lists the topic's partitions. Newer brokers cost nothing more.
The stray record stays in the new journal, where readers pass over it as another term's.

## Test
`KafkaLogIT.anAppendOfAClientThatSleptWhileItsTopicWasReplacedIsNotAcknowledged`, which `KafkaLogOn39IT` runs on Kafka 3.9. Without the fix it fails there, and passes on 4.4.
When the first reproduction was run again on Kafka 3.9, with the offsets made to match, all 80,000 results came once.

## Attacked
The first reproduction was run once more on Kafka 3.9, and all 80,000 results came once. No other trigger was tried.
