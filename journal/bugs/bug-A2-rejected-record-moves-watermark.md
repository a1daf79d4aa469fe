# A2. A record that was rejected still moved the watermark

**Fixed**, as far as a rule that goes by the log can be. Rank 1, wrong answer. A record that is rejected only after the function has looked at state, timers or a service moves the watermark by at most the job's step.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested what a job's author relies on.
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

Most checks need no state, though, and any range can make those. So a record that would move the watermark is first run through the function by every range that reads it
(`DryCall`). That run ends where the function turns to state, timers or a service, and nothing of it is kept. If by then the function or an output's codec has called the record bad, has failed in a stage that sends failures to the dead letters,
or has emitted more than any topic or any call may take, it moves nothing. This too follows from the log alone.
A stage with no dead letters rejects nothing, but blocks. There only a leap of over a minute is run in this way, and none with `allowingFutureTimes()`.

At first it cost each such record one more decoding and call for each range of its partition, on workers that may not own its key. That is at most a thousand records for each second of event time.
A range spends at most 100 ms on the times of one batch, and reads the rest again, so a slow function does not keep the worker from committing (`InputsTest.aBatchWhoseTimesAreSlowToReadIsTakenAPartAtATime`).
A function that hangs before it uses its context can therefore cost one restart of each worker with a range of that partition, as a timestamp function can. That is [Y20](bug-Y20-a-hang-restarts-every-worker-of-a-partition.md).

It does not cover a verdict that the log does not hold: one that rests on state, timers or a service, or on an output topic's `max.message.bytes`. Such a record moves the watermark as it would if it were accepted.
That is never silent, since its dead letter's reason then says so. A job can avoid it by checking times before it uses its context, or in its timestamp function.

## Test
`WrongTimesTest.aRecordWithAMissingOrUndecodableKeyMovesNoWatermark`, `aValueThatCannotBeDecodedMovesNoWatermarkThatGoesByKafkasTimestamps` and
`aTimeInMicrosecondsThatTheJobRejectsMovesNoWatermark`, and `TimeUnderFaultsTest.aRecordInTheWrongPartitionMovesNoWatermark`. All fail without the fix.
On real processes, both first reproductions now give a count of 5, one dead letter and no late event.

## Attacked
A record of today that a filter rejected still made the rest of a backfill late. `WrongTimesTest.aRecordOfTodayThatTheJobRejectsMakesNoEventOfABackfillLate` and `aRejectedRecordOfTodayInTheMiddleOfABackfillClosesNoWindow`
fail without the dry call. `aRecordOfTodayThatTheJobRejectsByItsKeysStateMakesNoEventOfABackfillLate` was what was left, until [the limit on the step](#a-limit-on-the-step).

At first the dry call saw only a `BadRecordException` from the function itself. A record that went to the dead letters through `OnFailure.DEAD_LETTER`, or because a codec refused what it emitted, still moved the watermark.
`aRecordOfTodayOnWhichTheFunctionOrACodecFailsMakesNoEventOfABackfillLate` fails without the fix. 
A second look found three cases that needed no state and still moved it: a step of a minute or less, a job that allows future times, and an output that is too large whatever the topic's settings.
`aRejectedRecordThatIsOnlySecondsAheadMovesNoWatermark`, `aRejectedRecordMovesNoWatermarkOfAJobThatAllowsFutureTimes` and `aRecordOfTodayWhoseOutputNoTopicCouldTakeMakesNoEventOfABackfillLate` fail without their fixes.
A function that fails at random, as one that calls another system directly can, may get different verdicts in two ranges.

A third look reran both first reproductions on `2aaed424`: a count of 5, one dead letter and no late event. Two kills in one dry call changed which events were late, which is [Y21](bug-Y21-kills-decide-the-watermark.md).
The limit of 100 ms decides only where a batch is cut. With that limit below zero, so that a batch is cut at every chance, 100 seeds of `ALARMS` pass.

## What cannot be fixed
Take a partition with two ranges. Eve's record of today is in the first, and behind it comes Ann's record of yesterday, in the second. Eve's range is blocked at an earlier record, and so has not come to hers.

| | first run | second run |
| --- | --- | --- |
| what a service, her state or a topic's limit will make of Eve's record | it is rejected | it is accepted |
| the right answer for Ann's | it counts | it is late |

The two runs are the same on every node until Eve's range goes on. Ann's range must decide before that, since a blocked call stops only its own range (PR58), so it is wrong in one of them.
It cannot take the verdict when it happens to be there and go on without it otherwise, since timing would then say which events are late (PR32). Nor can it ignore every record whose verdict is open: in a job with state that is all of them, and no window would ever close.
To believe a leap only once another record has confirmed it fails in the same way with two such records.

So no rule keeps PR32 and PR58 and also ignores every rejected record. That is all that is proved. A design in which the ranges of a partition wait for each other's verdicts could do it, and would give up PR58 and moves that stop only their own range.

## A limit on the step
Rejection was never the whole cause. One outlier in a backfill of 100 made 89 events late, and would have done so had the job accepted it. `EventTime.steppingAtMost(d)` lets one record raise the watermark by at most d.
It follows from the log alone, needs no clock and stores nothing. With d equal to the lateness, the 89 became 0 (`aRecordOfTodayThatTheJobRejectsByItsKeysStateMakesNoEventOfABackfillLate`, under moves and crashes).

It cannot be the default. A record that is a day after the last one is an outlier in a busy topic and the usual thing in a sparse one, and the two logs are the same up to there. With a default step, the sparse topic's windows would never close.
For the same reason it does not guard a partition's first record, and n outliers in a row move the watermark by n steps.

The dry call stays, since jobs that check times in a filter rely on it. It is [put off until the watermark is used](../decisions/lazy-dry-calls.md).
