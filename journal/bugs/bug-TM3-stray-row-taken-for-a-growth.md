# TM3. PB1's fix took one stray row for a growth, and stopped every new worker

**Fixed.** Rank 3, hang. No release had it.

## How it showed
Found in an outside test of the fixes for broadcast tables and erasure. One row was sent with another partitioner to a table that had never grown.

## Cause
Any row in partition 0 could have been written when the topic had one partition.

## Fix
A row that is newer than a record of the last partition is not in doubt. An older stray cannot be told from a row that a growth has left behind, so it still waits until it is sent again.

## Test
`BroadcastKeysTest.aRowThatAnotherPartitionerHasPlacedIsNoSignOfAGrowth`.
