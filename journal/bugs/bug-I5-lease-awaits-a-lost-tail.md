# I5. A broker whose copy of the quorum's log lost a long tail serves nobody for a while

**Fixed.** Rank 3, outage.

## How it showed
It was found by a reviewer who read the fix of [E4](bug-E4-deposed-broker-makes-a-producer-repeat.md), and is shown on the `Lease` alone. No real broker has been seen to do it: the tail must be there as an earlier record is applied, and then never be committed.

## Cause
A round lasts until a record beyond the noted end of the log is applied. If the log is cut back, the idle quorum's empty records must first fill the gap.

## Fix
A round that finds the log shorter than the end that it noted takes the new end. That is as good a proof, since what replaces a lost tail is fetched later than the tail was. It costs nothing.

## Test
`LeaseTest.itComesBackSoonAfterTheLogHasLostALongTail`, which was an expected failure before the fix.
