# TL1. JB1's fix let a grown table keep a deleted row

**Fixed.** Rank 2, wrong answer. No release had it.

## How it showed
Found in an outside test of the fixes for table loads. 41 tombstones expired between the controller's sort and the range's read, and their rows were joined.

## Cause
A tombstone whose row is in another partition leaves no gap when the cleaner passes it, so the sort took it for one that could not expire yet.

## Fix
Such a tombstone counts as of unknown age. A new gap where it lay blocks the table, on any replica.

**Cost.** That load waits for `reset-input --to past-gaps`, where d85756c7 went on without the row.

## Test
`DeletedRowsTest.blocksIfATombstoneExpiresBetweenTheSortOfAGrownTopicAndItsLoad`.
