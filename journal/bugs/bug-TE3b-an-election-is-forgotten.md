# TE3b, TE4b. A join overlooks an election, and asks for an operator

**Fixed.** A `join` asked for `order-join` after a broker's death, although every clock was right. They are holes in the fix of [RD4](bug-RD4-a-dead-broker-stops-a-join.md).

## How it showed
Both were found in an outside test of 00a6ff5ef, on real processes.

- **TE3b.** The job was rescaled 20 s after the death. 538 of 1,084 events waited.
- **TE4b.** The input had grown, and the new partition had had fewer elections than the old one. 297 of 1,091 events waited.

## Cause
The time of an election was only in its owner's memory. And a range kept one leader epoch for all its sources, the highest.

## Fix
Each source has its own `Elections`, and a range's checkpoints have the time of the last one for as long as it can explain a record. An earlier release skips that field, and asks as before.

## Test
`NeedlessQuestionsTest.alsoIfItsWorkerIsReplacedMeanwhile` and `alsoIfThePartitionIsNewAndHasHadFewerElectionsThanTheOldOne`.
