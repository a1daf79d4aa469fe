# RP6a. A blocked job kept asking for machines that it could not use

**Fixed.** No answer was wrong.

## How it showed
The script of [RP6](bug-US3-autoscaler-does-harm.md) failed once on a crowded machine, with 12 workers wanted for 600 events a second. We repeated that on 4d68e1e61, by making the one worker share a core with 6 or 20 busy loops. In both runs the job wanted 12 **before** the block.

## Cause
The wish was sound when it was made. The starved worker did a fraction of what arrived, and the script's window is 2 s. But a blocked job is behind, and a job that is behind never shrinks, so nothing could take the wish back.

We also found by reading that a blocked range's arrivals counted as work for some 40 s, at the cost of its last calls. That could have grown the job after the block.

## Fix
- `WorkloadMeter` counts nothing for a blocked range.
- If a job has been behind for a whole window, no worker was full, and its work fits the workers that have come, `LoadPolicy` stops asking for the others. It releases no worker, and still wants one that has failed.

An operator's larger size is taken back in the same way, if its machines have not come within a window. A schedule's floor stands.

We did not take back a wish whenever the need has passed. Machines take minutes to start, so a load that comes in surges would never get them.

## What is left
The script still fails if its worker is starved at one of its looks, or within a window before it, since the job then does need more workers.

## Test
`AutoscalingWhileBlockedTest` has the whole engine. `LoadPolicyTest.aBlockedJobKeepsItsWorkersButStopsAskingForThoseThatHaveNotCome` and `WorkloadMeterTest.whatArrivesForABlockedRangeIsNoWork` have the two rules.
