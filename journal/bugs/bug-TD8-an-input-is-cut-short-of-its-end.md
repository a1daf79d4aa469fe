# TD8. If its input loses unread records, a job with `--until` waits in silence or reads later ones

**Open.** Found in an outside test of d566e0a1f, on real processes. It takes Kafka losing what it had acknowledged.

## How it showed
The job's end was at offset 200, and the partition was cut back to 100 before a worker read it. If nothing more was sent, the job did not end, and reported no problem. If senders went on, it took 100 records from after its creation, and exited with 0.

## Cause
`Until.TopicEnd` keeps offsets without their leader epochs, and nothing compares them with the log again.

## Test
`EndedTablesTest.aJobWhoseInputIsCutShortOfItsEndReadsNoLaterRecord` is expected to fail.

## A way around it
Create the job anew after such a loss.
