# KN4g. A sender that had yet to learn of a growth made a backlog see a later broadcast table

**Fixed.** At feature level 3, every grown range on the way to a lookup [takes its records in the order of their cuts](../decisions/reading-in-the-order-of-cuts.md).

## How it showed
Found in an outside test of 47b3386f1, on real processes. An input grew from two partitions to four, one producer kept the old number, and the workers were down for 10 s. The first stage had no timers.
If the two producers shared keys, 430 of 3,603 events saw a later table, by up to 30 s. With 100,000 keys that each had one producer, 14,467 of about 167,000 did.

## Cause
Only a range with timers and event time kept the order of cuts. Any other took all of its home partition first, and kept the floors of its partitions apart.
That assumed that a key's later records lie in one partition. The lagging sender's records raised the floors of keys whose other records had yet to be read. Beyond 4,096 keys they raised all floors.

## Cost
After a change of the table, a record of such a range waits until its other partitions have been read up to its arrival. Ranges with timers did that already.

## What remains
In a gap nothing proves which of two partitions had a key's record first, so the home still goes first. A lagging sender can then give other events a later table, up to that of the gap's end.

## Test
`LookupsAfterAGrowthTest.aSenderThatHasYetToLearnOfTheGrowthGivesNoOtherEventALaterRow` failed after a pause and after a failover. It has a planted bug.
