# K30. A stranger's record was taken as the job's own

**Fixed.** Rank 2, wrong answer.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
On real processes, `kcat` wrote one record of the topic between two stages a second time. Its result came twice, and all later counts were wrong.

## Cause
The reader looked only at the envelope. The journal and the control log were read in the same way.

## Fix
Between stages, a reader is blocked at a batch that has no producer id or belongs to a transaction, since no publisher writes one. A job with several stages also puts a 15-bit digest of its instance into the high bits of its
producer ids (`ProducerTags`), and its readers are blocked at any other id. A replay, a mirror or another job writes under an id of its own. `status` names the offsets, and `reset-input` takes the job past them with nothing of its own lost.
This rests on brokers taking an id that they did not hand out, as Kafka 3.9 and 4.4 do.

Every commit and every batch of the control log bears half the id of the topic that it was written to, and readers skip one that has another's. A copy of the job's own records was always skipped, by its number.
A stranger's fence or claim is still obeyed, by all readers alike, and costs one failover.

It costs ten bytes in each such record, and adds fields to the journal and the control log. It does not cover an attacker, who can copy both numbers and is kept out only by ACLs, or two jobs whose digests are equal, as one pair in 32,766 are.
A job that an earlier build created has no digest until it is started from a savepoint, and records that an earlier build wrote bear no topic id.

## Test
`BetweenStagesTest.aRecordThatAStrangerWithAProducerIdWritesAgainIsNotCounted`, in the simulator, counted the record without the fix. `StrayRecordsTest` copies a twin job's journal and control log, and the job's own.
`OperatedLogContract.aTaggedProducerIdWorksAsAnyOtherAndAReadTellsItsTag` runs on both versions of Kafka.
The first reproduction, run again, blocked at the stranger's offset and named `reset-input`.

## Attacked
Nothing broke. On real processes, a stranger with a producer id blocked the next stage, and after `reset-input` all 20 results were right. The test of tagged ids passed on Kafka 3.9 and 4.4. ACLs were not tried.
With the check of the topic's id taken out, both twin cases of `StrayRecordsTest` fail.
