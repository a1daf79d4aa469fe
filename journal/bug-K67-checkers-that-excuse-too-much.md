# K67. Checkers that excuse more than the fault explains

**Open.** Rank check, weak check. After a remedy or an exception, the simulator and `tidewater chaos` excuse some repeats that it cannot have caused, so a bug that shows only then could pass. Runs with no remedy and no exception are judged exactly.

## How it showed
It was found by reading.

- `ExactlyOnceChecker` lets a later fault use what is left of a remedy's allowance of repeats.
- `RequestChecker` excuses all of a worker's keys when one call has thrown.
- `Blocks.recoverFromStorm` takes the start of a gap at the job's word.
- Reads and ownership are not compared with a journal while it is replaced.
- The planner's tests were eased in `ac090ab`, and take a limit from the planner's own result.

## Cause
Each excuse is a count or a period, where it should name the records or keys that it covers.

## Fix
Nothing has been tried yet. Let an allowance cover only the results that had been committed when its remedy was logged, and an exception only its own key or range.

## Test
`CheckersTest.whatARemedyMayRepeatDoesNotExcuseTheResultOfALaterEvent` shows the first, and is expected to fail. The others have no test yet.
