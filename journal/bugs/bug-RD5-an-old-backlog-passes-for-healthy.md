# RD5. Behind a `keyBy`, `status` says healthy for a while in an old backlog

**Fixed.** No answer is wrong.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. After a worker's absence, the job was healthy for 5 s while 5,432 events had waited for 30 s. Under other faults the waits were up to 160 s.

## Cause
`RangeProgress.measureAge` begins anew in each stage, and with each leader. The first stage passes the backlog on at once, and the second takes it for fresh.

## Fix
Records that arrive at a later stage take over the age of what its senders have just processed (`PassedOnAges`). A new leader calls no range well until it has passed the end that this leader first saw.

The age is per stage and not per record. So fresh records that arrive together with an old backlog count as old, and the job may be called behind for a second or two longer for each stage.

## Test
`MisleadingControlTest.alsoBehindAKeyBy` and `alsoUnderANewLeader`.
