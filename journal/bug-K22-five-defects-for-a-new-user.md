# K22. Five defects that a new user meets

**Open.** Rank 3, broken promise. A refused upgrade leaves its new topics behind, `up --bootstrap` creates a misspelt input, `get` on a job with no view says to try again, a dead letter loses its record's headers, and a job cannot emit a tombstone. Check the topics after `up` and a refused upgrade, read with `get --state`, and fetch headers from the input at the dead letter's offset.

## How it showed
Each was seen on real processes.

1. A refused upgrade says that nothing was changed, but has created the new code's topics.
2. `up --bootstrap` creates an input that does not exist on the user's own Kafka, and says that the job is running.
3. `get` on a job with no view exits with 5, "cannot answer just now", so a script tries again for ever.
4. A dead letter loses its record's headers, although the alert says to send dead letters again.
5. Emitting a null value throws and blocks the range, so an upsert output can never delete a key.

## Cause
1. `LocalCluster.upgrade` makes the topics before the controller has vetted the code.
2. `up` gives its controllers `--partitions`, with which they create every missing topic.
3. The refusal comes back as a 503.
4. `Records` carries no headers.
5. The API has no way to say it.

## Fix
Nothing has been tried yet. Create topics only after vetting, and inputs only on the cluster's own broker. Answer 400 for a job with no view, and point to `--state`. Carry headers in `Records`. Tombstones would be a new feature.

## Test
Four tests of `LocalClusterBugsIT` are expected to fail: `aRefusedUpgradeCreatesNoTopic`, `upDoesNotCreateAMisspeltInputOnSomebodyElsesKafka`, `aJobWithNoViewDoesNotTellAReaderToTryAgain`
and `aDeadLetterKeepsItsRecordsHeaders`. The tombstone has none, since there is no call yet whose right behaviour a test could state.
