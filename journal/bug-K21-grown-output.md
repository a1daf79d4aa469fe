# K21. After an output gains partitions, keys go to the wrong one

**Open.** Rank 2, wrong answer. If an output gains partitions, the job keeps to the old number, so some keys are not where Kafka's partitioner puts them, which `status` reports. Add partitions to an output only while you move to a new job from a savepoint.

## How it showed
With four partitions in place of two, 7 of 20 keys were not in their default partition, and the job was healthy.

## Cause
The layout keeps the number that an output had when the job was created, and nothing compared it with Kafka's.

## Fix
Only a part. The controller now asks for each output's size every ten seconds, and `status` names one that has grown, and the way out. Keys are still misplaced until an operator acts.

Two complete fixes were weighed, and neither was built. Workers could take up the new number by themselves, as Kafka's producer does. But a key's results would then be in two partitions, so a reader
could see them out of order, and for a while two workers would disagree. Or the job could block. But a savepoint of several stages needs the later ones to go on, so there would be no way out.
What is left is an order that adopts the new number in one plan, with an operator's consent to the change of order.

## Test
`GrownOutputTest.theStatusSaysSoAndEveryResultStillComes` covers the report. `eachKeyIsInItsDefaultPartition` is expected to fail.
