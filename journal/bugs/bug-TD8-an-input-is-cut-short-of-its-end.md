# TD8. If its input loses unread records, a job with `--until` waits in silence or reads later ones

**Fixed.** Found in an outside test of d566e0a1f, on real processes. It takes Kafka losing what it had acknowledged.

## How it showed
The job's end was at offset 200, and the partition was cut back to 100 before a worker read it. If nothing more was sent, the job did not end, and reported no problem. If senders went on, it took 100 records from after its creation, and exited with 0.

## Cause
`Until.TopicEnd` kept offsets without their leader epochs, and nothing compared them with the log again.

## Fix
Each end has the epoch of its partition's leader. A record before the end with a later epoch has replaced a lost one, and `LostEnd` fails the read. So it does if a read finds nothing and the confirmed end of the log is short of the job's. The records are gone, so no right answer can be known, and the job says so and does not end.

A broker of Kafka 3.9 can lose a tail and keep its epoch. If senders then fill the partition up to the end before a worker reads it, that still goes unnoticed.

## Test
`EndedTablesTest.aJobWhoseInputIsCutShortOfItsEndReadsNoLaterRecord`, and the two after it.
