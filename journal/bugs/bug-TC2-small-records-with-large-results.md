# TC2. A few hundred small records of one key and timestamp blocked a join or inTimeOrder for good

**Fixed.** Rank 2, lost data.

## How it showed
Found by a tester of the core, and separately by a tester of clients and connectors. Neither had written any of the code.
One key had 500 records of 20 bytes in one second. A `joinAsOf` put a row of 20 kB into each result, or an aggregate of 20 kB was rewritten for each. The range blocked with "one event wrote and emitted more than 8388608 bytes",
and the only remedy was to skip the timer, which lost them all.

## Cause
The fix of [A4](bug-A4-many-records-of-one-instant.md) measured a call's portion by the records that went in, and not by what the job made of them.

## Fix
A call now also ends its portion once it has written and emitted 256 KiB, between two records or two pairs of an interval join. The rest goes the way that a large instant already went.
The operators are in the API's module and cannot see the engine's count, so `Context` has one more method, `bytesSoFar`.

An instant whose results pass 256 KiB now takes several calls, and its remaining records are written a second time. No format changes. One record that makes about 7 MB by itself can still block, as it would without its neighbours at 8 MB.

## Test
`LargeInstantsTest.aJoinAsOfMayMakeALargeResultOfEachSmallRecord`, `soMayAnIntervalJoinOfEachSmallPair` and `eachSmallRecordMayRewriteALargeAggregate` fail without the fix.

## Attacked
A new tester, on real processes, ran 3,997 pairs of 20 kB with a window behind them, and an ordered aggregate of 40 kB, through two kills and two rescales. All were exact. Both first cases now give 2,000 results of 2,000.
