# K22. Five defects that a new user meets

**Fixed.** Rank 3, broken promise.

## How it showed
Found by an outside tester of release 0.1, who tried it as a new user, and reported again by an outside tester of `6bfbb9f`.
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

Item 1 is fixed: if the new code needs topics, `upgrade` starts its first worker with `--await-outputs`, and creates them only when `status` says that this worker has passed its checks.
Item 2 is fixed: `up --bootstrap` refuses a missing input before it creates anything. That costs `--create-input` for those who relied on it, as the benchmarks and tests do. A controller with `--partitions` still creates every topic, as it is asked to.

Item 4 is fixed. `Records` carries each record's headers as Kafka holds them, and a dead letter or late event has them byte for byte, before its own. One with a name that the engine uses gets the prefix `original-`.
If they do not fit the topic, or are over 10,000, or the record is over 20 MiB, they are left out and the letter has `headers-dropped=true`. Headers now take room in a worker's input budget. No format has changed.

## Test
`LocalClusterBugsIT.aJobWithNoViewDoesNotTellAReaderToTryAgain` was an expected failure before its fix. So were `aRefusedUpgradeCreatesNoTopic` and `upDoesNotCreateAMisspeltInputOnSomebodyElsesKafka`.

`aDeadLetterKeepsItsRecordsHeaders` was one too, and `DeadLetterTest` has the limits.

## Attacked
Item 4 held on real processes, on `2aaed424`. The first reproduction's dead letter had its `trace-id`. One kept 9,000 headers, another kept 1.4 MB of them, and one with 11,000 said `headers-dropped=true`.
A worker with a heap of 512 MB counted all of 3,000 compressed records that had 720 MB of headers. Of 300,000 letters whose headers were random bytes, none threw or outgrew its topic's limit. Letters from internal topics were not tried.
