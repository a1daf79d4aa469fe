# Q4. A joined range held the spans of all its parts in memory at once

**Fixed.** Rank 3, outage.

## How it showed
It was found by a reviewer who read the fix of [S1](bug-S1-unsaved-spans.md). In the simulator, twelve workers each had a part of one partition and unsaved changes, and the parts were joined. The new owner brought 35 MB,
where `snapshot-journal-bytes` was 2 MB. With the defaults, each further worker could add 64 MiB, until no heap held the range.

## Cause
`SpanBudget` lets the range that began first grow without limit, since its spans were folded in one piece.

## Fix
`SpanCopy` brings the spans of four terms at a time, oldest first. If it then holds more than twice `snapshot-journal-bytes`, it saves those as runs, which take their place in the lineage, before it brings more.
A range thus holds at most about ten times that setting, however many parts it has. An epoch that has been handed on folds them in the same steps, and saves nothing.

What it cost: nothing for a range that inherits from four terms or fewer. Another takes a few more round trips to land. If its spans are large and its old owners are gone, it cannot read its state until the store takes uploads.

## Test
`UnsavedSpansTest.aRangeThatIsJoinedFromThoseOfManyWorkersBringsOnlySomeOfTheirSpansAtATime` failed before the fix. `aJoinedRangeThatMovesOnBeforeItHasSavedItsSpansLosesNothing` hands such a range on halfway.

## Attacked
A build that brought one term's spans at a time, and saved each before the next, passed 150 seeds of each of `LEDGER`, `ALARMS`, `SAVED_LEDGER` and `STOPPED_ALARMS`.
They saved the oldest spans over 900 times, and folded them in a frozen epoch over 800 times, amid crashes and moves. No answer was wrong.
