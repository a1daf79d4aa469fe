# A2. A record that was rejected still moved the watermark

**Open.** Rank 1, wrong answer. A record that the job's function rejects only after it has looked at state, timers or a service still moves the watermark, so one such record of today makes the rest of a backfill late. Check times before you use the context, or in the function that you give to `EventTime.of`.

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

Most checks need no state, though, and any range can make those. So a record that would move the watermark on by over a minute, or give it its first value, is first run through the function by every range that reads it
(`DryCall`). That run ends where the function turns to state, timers or a service, and nothing of it is kept. If by then the function or an output's codec has called the record bad, or has failed in a stage that sends failures to the dead letters, it moves nothing. This too follows from the log alone.
It costs such a record one more call for each range of its partition, on workers that may not own its key. `allowingFutureTimes()` turns it off.

It does not cover a record that moves the watermark by a minute or less, or one that is rejected only after the function has used its context. Those move the watermark as they would if they were accepted.
A job can check for either in its timestamp function, which every range runs for every record.

## Test
`WrongTimesTest.aRecordWithAMissingOrUndecodableKeyMovesNoWatermark`, `aValueThatCannotBeDecodedMovesNoWatermarkThatGoesByKafkasTimestamps` and
`aTimeInMicrosecondsThatTheJobRejectsMovesNoWatermark`, and `TimeUnderFaultsTest.aRecordInTheWrongPartitionMovesNoWatermark`. All fail without the fix.
On real processes, both first reproductions now give a count of 5, one dead letter and no late event.

## Attacked
A record of today that a filter rejected still made the rest of a backfill late. `WrongTimesTest.aRecordOfTodayThatTheJobRejectsMakesNoEventOfABackfillLate` and `aRejectedRecordOfTodayInTheMiddleOfABackfillClosesNoWindow`
fail without the dry call. `aRecordOfTodayThatTheJobRejectsByItsKeysStateMakesNoEventOfABackfillLate` is what is left, and is expected to fail.

At first the dry call saw only a `BadRecordException` from the function itself. A record that went to the dead letters through `OnFailure.DEAD_LETTER`, or because a codec refused what it emitted, still moved the watermark.
`aRecordOfTodayOnWhichTheFunctionOrACodecFailsMakesNoEventOfABackfillLate` fails without the fix. A record whose output is only too large still moves it, since that limit is a topic's setting and can change.
Whether a record is a leap goes by the range's own watermark. By reading, that follows from the log alone unless the partition has been idle, which PR32 excepts.
A function that fails at random, as one that calls another system directly can, may get different verdicts in two ranges.

The part that needs state has no fix while the log alone decides the watermark (PR32). Such a verdict needs its key's state, which one range has. If that range alone ignored the record, which events are late
would depend on where the partition is cut. If every range waited for the verdict, a blocked or moving range would stop its neighbours, and the verdict would have to be kept until the slowest had passed it.
