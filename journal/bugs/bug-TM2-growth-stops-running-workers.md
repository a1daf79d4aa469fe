# TM2. PB1's fix stopped running workers when a compacted broadcast table grew

**Fixed.** Rank 3, hang. No release had it.

## How it showed
Found in an outside test of the fixes for broadcast tables and erasure. A table that never had a tombstone grew from two partitions to three, and the job waited. After two growths a running worker could also see a deleted row again, as on d85756c7; the tester called that TM4.

## Cause
A worker loaded the table afresh at a growth, and so forgot that it had seen every deletion.

## Fix
It keeps its index, and reads on. A worker that starts after two growths can still miss an expired tombstone, which is [BT1](bug-BT1-broadcast-row-outlives-its-tombstone.md).

## Test
`BroadcastKeysTest.aWorkerThatHasFollowedATableGoesOnThroughAGrowthAndRemembersItsDeletions`.
