# A2. A record that was rejected still moved the watermark

**Open.** Rank 1, wrong answer. A record that the job's function rejects still moves the watermark if its time is at most a minute ahead of its Kafka timestamp, so one record of today makes the rest of a backfill late. Check times in the function that you give to `EventTime.of`, where a `BadRecordException` moves nothing.

## How it showed
One record had its time in microseconds. It had no key, or the job's own check threw, so it went to the dead letters. The open window closed at once with a count of 1
in place of 5, and every later record of the partition was late. The job was healthy.

## Cause
The watermark's rule judged only the value's codec and the timestamp function.

## Fix
`RecordTimes` gives no time to a record whose key is missing, undecodable or in the wrong partition, or whose value cannot be decoded. The log alone decides each of
these, so all ranges of a partition still agree. A record that an operator skips with `--force` gives none either, to the ranges that read it after the order.
The one exception is a record with neither key nor value under `ofRecords` with `allowingFutureTimes()`, by which the warm-up moves its clock.

A function's verdict depends on its key's state, so other ranges cannot know it. [K10](bug-K10-event-from-the-future.md) covers that case: a time that is far ahead moves
nothing, whatever the function says.

It costs a hash and a decoding of the key for each record and range, and with `EventTime.ofRecords` also a decoding of the value.

It does not cover a record that the function rejects although its time is believable, which is up to a minute ahead of its Kafka timestamp. That moves the watermark as it would if
it were accepted. In a backfill, a record with today's time is such a one. A job can check for it in its timestamp function, which every range runs.

## Test
`WrongTimesTest.aRecordWithAMissingOrUndecodableKeyMovesNoWatermark`, `aValueThatCannotBeDecodedMovesNoWatermarkThatGoesByKafkasTimestamps` and
`aTimeInMicrosecondsThatTheJobRejectsMovesNoWatermark`, and `TimeUnderFaultsTest.aRecordInTheWrongPartitionMovesNoWatermark`. All fail without the fix.
On real processes, both first reproductions now give a count of 5, one dead letter and no late event.

## Attacked
The cases above hold. What is not covered is still the bug, so this page is open: `WrongTimesTest.aRecordOfTodayThatTheJobRejectsMakesNoEventOfABackfillLate` is expected to fail.

No fix is possible while the log alone decides the watermark (PR32). The function's verdict needs its key's state, which one range has. If that range alone ignored the record, which events are late
would depend on where the partition is cut. If every range waited for the verdict, each record would need a round trip between workers, and a blocked range would stop its neighbours.
