# R9. A controller exited, and said to create a topic that it had just created

**Fixed.** Rank 3, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested restores, imports, S3 and jobs with many partitions.
With 1,850 partitions, a new job's controller exited with "has no topic ...; create it first".

## Cause
`KafkaTopics` gave every topic 2 s to reach the broker that it asked, and a wide one takes longer.

## Fix
A topic that Kafka has listed or created in the same call gets a minute. After that the controller says that it is waiting, and tries again. A topic that is really missing is still named after 2 s.
A worker does not create topics, so it still exits if the broker that it asks is over 2 s behind the controller's.

## Test
`KafkaTopicsIT.waitsForASlowBrokerToShowATopicThatItHasJustCreated` hides the new topic for 4 s, and fails without the fix.

## Attacked
The first reproduction was run again, with 1,850 partitions. The first controller created its topics and led. Its topic between stages is as wide as the one that had failed.
