# D3. A log with a torn segment before its last was taken to be whole

**Fixed.** Rank 2, lost data.

## How it showed
Found by a reviewer who attacked the fix of [B1](bug-B1-emptied-last-leader.md).
It was found by reading. A power cut can tear a segment that was closed but not yet flushed, and leave the next one whole. Kafka's recovery then deletes everything from the tear on.
A last leader in that state would have seen no need to copy, and the others would have cut their logs back to its own. That loss was not run on real brokers.

## Cause
`LogEnd` read only the last segment that had a batch.

## Fix
It reads every segment from Kafka's recovery point on, as Kafka will, and stops at the first damage. A copy is checked in the same way before it is put in place.

**Cost.** A log that is copied to an empty disk is read once more. A source that is damaged keeps the start waiting, with a message that says so.

**Not covered.** A segment that ends early exactly between two batches. Kafka takes that for a gap, as after compaction.

## Test
`LogEndTest.nothingCountsAfterATornSegmentThatKafkaWillCheck` fails without the fix.

## Attacked
On real brokers, all three were killed, and each of six partitions had an early segment torn or partly zeroed on two of them. The last leaders copied what they lacked, and all 180,000 records were there.
