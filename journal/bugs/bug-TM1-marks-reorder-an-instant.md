# TM1. JB5's fix reordered a key's records of one instant after a growth

**Fixed.** Rank 2, wrong answer. No release had it.

## How it showed
Found in an outside test of the fixes for broadcast tables and erasure. Running counts behind `joinAsOf` came out as 1 2 4 5 8 9 11 12 3 6 7 10 13.

## Cause
`TableJoin` held every record with a source mark apart, in the order of offsets. That is no order between partitions.

## Fix
Only late records are held apart. The others lose their marks there, and keep the usual order.

## Test
`ErasureInputsTest.recordsOfOneInstantKeepTheirOrderAfterAGrowth`.
