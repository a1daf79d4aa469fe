# TO8. After `--same-fields`, `up` refused to replace a dead process

**Fixed.** Rank 3, outage.

## How it showed
Found by a tester of the operator's tools, who had written none of the code. After `upgrade --same-fields` a worker died, and `tidewater up` said that the cluster was running another jar or other parameters.

## Cause
`--same-fields` and `--skip-trial` hold for one code alone, so a later command does not inherit them. `up` then compared its choice, which lacked them, with that of the running cluster.

## Fix
If the cluster is running and everything else is the same, `up` keeps both options as they were. It costs nothing.

## Test
`SavepointsIT.upGoesOnWithARunningClusterThoughItLeavesOutWhatWasVouchedFor` fails without the fix.

## Attacked
A new tester, on real processes, reran the first case, and gave a local cluster ten commands among kills, with 37,000 events. That held.
