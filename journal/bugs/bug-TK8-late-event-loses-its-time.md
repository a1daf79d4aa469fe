# TK8. A late event lost its time

**Fixed.** Rank 2, lost data.

## How it showed
Found by a tester of the earlier fixes, who had written none of the code. A job took its event time from Kafka's timestamps, and a record that was stamped an hour ago went to the late topic.
It arrived there stamped now, and its own time was nowhere. Once the input had expired, nobody could tell which period to bill it to.

## Cause
Whatever the job publishes bears the time of its commit, which guards against [late batches](bug-B3-held-back-batch.md). `DeadLetter` kept the original's headers, but not its timestamp.

## Fix
A late event or a dead letter has the header `record-timestamp`. It holds the original's Kafka timestamp, or for a record between stages its event time. A failed timer has none.

It costs about 30 bytes for each such record. An original's own header of that name gets the prefix `original-`, as the others do.

## Test
`RejectsTimeTest` fails without the fix. In the first reproduction, run again on real processes, the late record had its time.

## Attacked
A new tester, on real processes, reran the first case, which held, and found nothing more by reading.
