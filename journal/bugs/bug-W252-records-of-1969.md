# W252. Records with no Kafka timestamp went to a window of 1969

**Fixed.** Rank 1, wrong answer.

## How it showed
A sender set no timestamps. Under `EventTime.ofRecords` all its events fell into one window that never closed, and the job was healthy.

## Cause
Kafka gives -1 for a missing timestamp, and that was taken for a time.

## Fix
Such an event is a bad record, whose reason names the cause and both cures. A worker's measure of how long its input had waited made the same mistake, and passes over such records.

A tombstone without a timestamp is left as it was. It is late, and a table's late change still reaches its joins. As a bad record it would leave its row in the table for good.
A stage without event time is given the -1, as `Context.timestampMillis` says.

## Test
`WrongTimesTest.aRecordWithNoKafkaTimestampIsBadWhereThatTellsTheTime`, and its control `aRecordWithNoKafkaTimestampCountsWhereAFieldTellsTheTime`.
