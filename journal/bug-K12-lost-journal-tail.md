# K12. The lost tail of a dead worker's journal doubles results

**Open.** Rank 2, wrong answer. If Kafka loses the last commits of a worker that has died, their results are published again, and the job is healthy. Keep three replicas and unclean elections off, do not let all brokers lose power together, and do not use `--unflushed`.

## How it showed
On real processes, the journal's segment lost its last commits while all was down. After the restart, 200 of 600 results had come twice.

## Cause
`TermCloser` takes the journal as it finds it, and asks an output for its producer state only if it has something left to publish there.

## Fix
Nothing has been tried yet. When a term is closed, ask each output for that term's producer. A sequence past the journal's last proves the loss, so block and offer a remedy.

## Test
`KafkaLossesTest.aJournalThatLosesItsTailDoublesNoResult`, in the simulator, is expected to fail. A healthy job has published the count 3 twice.
