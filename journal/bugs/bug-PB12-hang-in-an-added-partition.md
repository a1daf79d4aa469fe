# PB12. A record that hung in an added partition ended one worker after another

**Fixed.** Rank 3, outage.

## How it showed
Found in an outside test of d85756c7. After the input had grown, a function hung on a record of a new partition. Each new owner made the call again.

## Cause
Assignments told of a hung call only the owners of ranges whose home was the record's partition.

## Fix
They tell every range that reads that partition.

**Cost.** None without a hung call.

## Test
`DeadlyDryCallsTest.aHangInAPartitionThatTheInputHasGainedIsNotRepeatedForEver`, with a planted bug.
