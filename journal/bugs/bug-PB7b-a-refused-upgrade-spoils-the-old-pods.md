# PB7b. In the chart, an upgrade with a bad config spoils the old pods too

**Open.** The rollout stops and the old pods run on, but none of them could restart, and none could be added.

## How it showed
It was found in an outside test of 47b3386f1, by rendering the chart. A parameter was misspelt, and the ConfigMap that the old pods mount gained it.

## Cause
The ConfigMap has a fixed name, so every version of the pods mounts the newest.

## Test
`ChartValuesIT.theOldPodsOfAnUpgradeKeepTheirConfig` is expected to fail.

## A way around it
Run `helm rollback` as soon as a rollout stops.
