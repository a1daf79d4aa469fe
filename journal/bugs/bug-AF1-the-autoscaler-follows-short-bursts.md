# AF1. The autoscaler rescales for bursts that it used to ride out

**Open.** No answer is wrong.

## How it showed
Commit 66523440f sized the job by its work instead of its events, and raised its test's limits with that. A second reader, a model, ran the earlier limits. Three modelled days had 5, 11 and 15 rescales, against the 0, 5 and 4 that had been allowed. A burst of 10 s in each quarter hour kept 60 workers where 40 would do.

## Cause
By reading, a burst that leaves a backlog counts by the window's mean and not its median, so `LoadPolicy.grown` grows for it. Nothing else has been tried.

## Test
`LoadPolicyTest.andWithAsFewAsBeforeIfTheLoadComesInBursts` is expected to fail.

## A way around it
Give a lower upper limit, or a longer `--scaling-window`. Neither has been tried.
