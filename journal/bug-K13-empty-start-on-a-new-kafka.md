# K13. On a Kafka that was made again, the job starts empty beside its own files

**Open.** Rank 2, lost data. If its Kafka cluster is replaced by one with another id, or `--bootstrap` is wrong, the job starts with no state and is healthy. Leave `--partitions` out of the controllers' configuration once the job exists, and start on a new Kafka with `--from-savepoint`.

## How it showed
On real processes, the count that should have been 11 was 1. With the same cluster id the start was refused. The old files stay in the store.

## Cause
`EarlierJobs.judge` takes a marker of the job's name from another cluster id for a neighbour's.

## Fix
Nothing has been tried yet. Refuse there too, until the operator names that instance as abandoned or as a neighbour.

## Test
`KafkaLossesTest.aJobDoesNotStartEmptyBesideItsFilesOnAKafkaThatWasMadeAgain`, in the simulator, is expected to fail. Its control, on the same Kafka, passes.
