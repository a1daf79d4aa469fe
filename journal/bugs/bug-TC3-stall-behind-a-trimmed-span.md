# TC3. Ranges stalled for ever behind a released epoch whose span had been trimmed

**Fixed.** Rank 3, outage.

## How it showed
Found by a tester of the core, who had written none of the code. Splits, merges and rescales overtook each other among kills and pauses, with `snapshot-journal-bytes=256KiB` and a cache of 1 MiB.
Minutes after the last fault five ranges of one worker still stood still, and `status` blamed the store and the disk, which were well.

## Cause
The fix of [S1](bug-S1-unsaved-spans.md) gave a worker one budget for inherited spans. Once that is full, only the epoch that began first may bring more. A heap dump showed that this was a released epoch.
One of its spans had been trimmed, since no current range needed it, and the read had been dropped in silence. The epoch kept its share until it was retired, which waited for its successors to land, and one of those waited for the budget.

## Fix
An epoch whose span has been trimmed gives its share back. And the first epoch that is at work may always go on, beside a released one that began earlier, so no range at work waits for a released one.

A worker can now be over its budget by the spans of two epochs, and not one.

## Test
`SpanBudgetTest` has one case for each rule, and both fail without the fix.

## Attacked
The first script was run twice with the fix, and caught up with every result right. The second run, by a new tester, met 46 trimmed spans. The first met none, and took 376 s to catch up.
With a transfer rate fixed at 100 KiB/s, released epochs still spend it on spans that nobody needs. That costs time, and has not been mended.
