# K21. After an output gains partitions, keys go to the wrong one

**Fixed.** Rank 2, wrong answer.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
With four partitions in place of two, 7 of 20 keys were not in their default partition, and the job was healthy.

## Cause
The layout keeps the number that an output had when the job was created, and nothing compared it with Kafka's.

## Fix
The controller asks for each output's size every ten seconds, and logs a growth in the layout. Workers that write results to that topic then process nothing, and `status` names the way out.
The operator lets the topic's consumers catch up, which keeps each key's order, and runs `resume-output --adopt-partitions`. That changes the number and fences every term, so no term ever has two numbers,
and a key's results by the old one are all published before its first by the new. A topic of dead letters or late records is only reported.

Workers could have taken up the new number by themselves, as Kafka's producer does. But a reader could then see a key's results out of order, and for a while two workers would disagree.

It costs an outage from the growth until the operator acts, and one failover of every worker. The control log has a new event, the layout two new fields, and there is a new remedy.
For up to ten seconds after the growth, or after a controller has started, results still go by the old number, as those of a Kafka producer do until it has refreshed its metadata. They stay in order.

## Test
`GrownOutputTest` checks the block and what `status` says, that each key is in its default partition and every result comes once after the order, and the same when the controllers die just then.
Its check of the partitions failed before.
The first reproduction was run again, with real processes. The job blocked, and `status` named the command.

## Attacked
A broker that was behind ended the wait, which is fixed as [H4](bug-H4-lagging-broker-hides-a-growth.md). Adoption in the middle of a rescale and a failover held, and so did a topic that was created again with the old number. Both are now in `GrownOutputTest`.
With the wait taken out, that class fails. By reading, topics between stages are left alone. A restore took the number that Kafka had then, which is [E41](bug-E41-restore-adopts-a-grown-output.md). Adoption during a savepoint was not tried.
