# K13. On a Kafka that was made again, the job starts empty beside its own files

**Fixed.** Rank 2, lost data.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
On real processes, the count that should have been 11 was 1. With the same cluster id the start was refused. The old files stay in the store.

## Cause
`EarlierJobs.judge` takes a marker of the job's name from another cluster id for a neighbour's.

## Fix
A controller refuses to create a job while the store has a marker of its name from any Kafka. `--from-savepoint` and `--abandon-job` lead on, as they do on the same Kafka.
Running jobs are not affected. The cost is that a new job needs `--abandon-job` to share a store with a neighbour of the same name, as does a new local cluster or benchmark that is given a store which an earlier one has used.
It cannot help if the store is new too.

## Test
`KafkaLossesTest.aJobDoesNotStartEmptyBesideItsFilesOnAKafkaThatWasMadeAgain` failed before the fix, and now takes the way out too. In the first reproduction the start is refused, and nothing is published.

## Attacked
On real processes, with a new Kafka, the job did not start beside its files, and a `--from-savepoint` that had been left in its command was refused for its topic id.
