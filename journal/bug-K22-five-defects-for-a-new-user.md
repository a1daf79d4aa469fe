# K22. Five defects that a new user meets

**Open.** Rank 3, broken promise. A refused upgrade leaves its new topics behind, and `up --bootstrap` creates a misspelt input. Check the topics after `up` and a refused upgrade.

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
Item 3 is fixed: a read of a job with no view gets a 400 that points to `--state`. Item 5 would be a new feature, and is among the README's limits.

The others have not been tried. A new worker needs its topics before it can ask to be vetted, so item 1 means either joining first or deleting topics again, and deleting on somebody else's Kafka is worse than the bug.
Item 2 needs a way to ask for an input to be created, since the benchmarks and many tests rely on that.

Item 4 is fixed. `Records` carries each record's headers as Kafka holds them, and a dead letter or late event has them byte for byte, before its own. One with a name that the engine uses gets the prefix `original-`.
If they do not fit the topic, or are over 10,000, or the record is over 20 MiB, they are left out and the letter has `headers-dropped=true`. Headers now take room in a worker's input budget. No format has changed.

## Test
`LocalClusterBugsIT.aJobWithNoViewDoesNotTellAReaderToTryAgain` was an expected failure before its fix. Two tests of that class still are: `aRefusedUpgradeCreatesNoTopic` and `upDoesNotCreateAMisspeltInputOnSomebodyElsesKafka`.

`aDeadLetterKeepsItsRecordsHeaders` was one too, and `DeadLetterTest` has the limits.
