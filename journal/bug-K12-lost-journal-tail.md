# K12. The lost tail of a dead worker's journal doubles results

**Open.** Rank 2, wrong answer. If Kafka loses the last commits of a worker that has died, their results are published again, and the job is healthy. Keep three replicas and unclean elections off, do not let all brokers lose power together, and do not use `--unflushed`.

## How it showed
On real processes, the journal's segment lost its last commits while all was down. After the restart, 200 of 600 results had come twice.

## Cause
`TermCloser` takes the journal as it finds it, and asks an output for its producer state only if it has something left to publish there.

## Fix
Nothing has been tried yet. When a term is closed, ask each output for that term's producer. A sequence past the journal's last proves the loss, so block and offer a remedy.

That needs three things. A restatement must hold each partition's last sequence, since a closer reads the journal only from the recovery point. The question must not hold up a failover
for an output that is offline and has nothing waiting, or it must be accepted that it does. And `resume-output` cannot be the remedy, since it is the successor that would repeat the records.

## Test
`KafkaLossesTest.aJournalThatLosesItsTailDoublesNoResult`, in the simulator, is expected to fail. A healthy job has published the count 3 twice.
