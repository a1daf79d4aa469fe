# I5. A broker whose copy of the quorum's log lost a long tail serves nobody for a while

**Open.** Rank 3, outage. A `tidewater broker` that loses the lead of the quorum just as it has written many records, as for a new topic with many partitions, can stay `out of touch with the quorum` for a second for every five of them. Restart that broker.

## How it showed
It was found by reading the fix of [E4](bug-E4-deposed-broker-makes-a-producer-repeat.md), and is shown on the `Lease` alone. No real broker has been seen to do it: the tail must be there as an earlier record is applied, and then never be committed.

## Cause
A round lasts until a record beyond the noted end of the log is applied. If the log is cut back, the idle quorum's empty records must first fill the gap.

## Fix
Nothing has been tried. A round could note the end anew when it finds the log shorter.

## Test
`LeaseTest.itComesBackSoonAfterTheLogHasLostALongTail`.
