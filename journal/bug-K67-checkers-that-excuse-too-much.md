# K67. Checkers that excuse more than the fault explains

**Open.** Rank check, weak check. After a remedy or an exception, the simulator and `tidewater chaos` excuse some repeats that it cannot have caused, so a bug that shows only then could pass. Runs with no remedy and no exception are judged exactly.

## How it showed
It was found by reading.

- `ExactlyOnceChecker` let a later fault use what was left of a remedy's allowance of repeats.
- `RequestChecker` excuses all of a worker's keys when one call has thrown.
- `Blocks.recoverFromStorm` takes the start of a gap at the job's word.
- Reads and ownership are not compared with a journal while it is replaced.
- The planner's tests were eased in `ac090ab`, and take a limit from the planner's own result.

## Cause
Each excuse is a count or a period, where it should name the records or keys that it covers.

## Fix
The first is mostly fixed: an allowance now covers only the results of events that had been sent when its remedy was logged. It does not name the records that were in doubt.
Nothing has been tried for the others. An exception should excuse only its own key or range, which the engine does not yet tell its `Witness`.

## Test
`CheckersTest.whatARemedyMayRepeatDoesNotExcuseTheResultOfALaterEvent` shows the first, and failed before that change. The others have no test yet.
