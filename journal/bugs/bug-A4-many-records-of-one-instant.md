# A4. Many records of one key and timestamp blocked a join or inTimeOrder for good

**Fixed.** Rank 2, lost data.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested what a job's author relies on.
A job re-keyed 100,000 results of one window to one key, and counted them behind `inTimeOrder()`. The range blocked with "one event wrote and emitted more than 8388608 bytes". The only remedy was to skip
the timer, which lost them all. Both joins in event time failed in the same way, and an interval join also on one record with many partners.

## Cause
`TimeOrder` handed on all of an instant's records in one call. An interval join kept them in one cell, and made all their pairs at once.

## Fix
One call handles at most 512 records or 256 KiB, and sets the timer again if there are more. The order by bytes must hold across calls, so a larger instant is first moved, a portion at a time, to a map that
sorts it. The layout of waiting records is unchanged, so old savepoints restore.

An interval join takes records one by one. An instant's first record is stored as before, and each further one in a cell of its own. A record with more partners than one call may pair stores its place among them.

It costs a second write of each record of a large instant, and two more reads and an encoding of each partner in an interval join. The operators have new states, whose names end in `-sorted`, `-others` and `-progress`.

It did not cover code that makes over 8 MB of 512 small records, which is [TC2](bug-TC2-small-records-with-large-results.md). A timer that a function sets in the past can now fire between two portions of an instant, at a place that the records alone decide.

## Test
`LargeInstantsTest`, whose eight large cases fail without the fix. On real processes the first reproduction now counts all its users.

## Attacked
`CrowdedInstantsTest` holds `inTimeOrder()` and both joins against a batch computation, on random input whose instants take several calls, with moves and crashes. That held.
So did an interval join on real processes that began on `6bfbb9f`, with 600 records of one instant kept and 695 waiting, and went on with this build: all 15,840 pairs came once.

The fix had brought a new block. A record was stored under all its own bytes to sort it, so a few records of one instant with 4.5 MB each took a call over its limit.
Now only the first MiB is used, and a digest for the rest. Records that agree in their first MiB come in the order of that digest, which is still the same in every run.
`twoRecordsOfOneInstantMayEachBeOverHalfOfWhatACallMayWrite` fails without this. Several records of one instant with over 7 MB each, or 6 MB if they begin with zeros, can still block.
