# RD5. Behind a `keyBy`, `status` says healthy for a while in an old backlog

**Open.** No answer is wrong.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. After a worker's absence, the job was healthy for 5 s while 5,432 events had waited for 30 s. Under other faults the waits were up to 160 s.

## Cause
`RangeProgress.measureAge` begins anew in each stage, and with each leader. The first stage passes the backlog on at once, and the second takes it for fresh.

## Test
`MisleadingControlTest.alsoBehindAKeyBy` is expected to fail. It passes with the function in the first stage.

## A way around it
Alert on the lag as well.
