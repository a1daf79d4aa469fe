# PB7b. In the chart, an upgrade with a bad config spoils the old pods too

**Fixed.** The rollout stops and the old pods run on, but none of them could restart, and none could be added.

## How it showed
It was found in an outside test of 47b3386f1, by rendering the chart. A parameter was misspelt, and the ConfigMap that the old pods mount gained it.

## Cause
The ConfigMap has a fixed name, so every version of the pods mounts the newest.

## Fix
The config file is an annotation of the pod's template, which a downward API volume mounts. A ConfigMap named after its hash would have had to be kept after each upgrade, and nothing would ever have deleted it.

## Test
`ChartValuesIT.theOldPodsOfAnUpgradeKeepTheirConfig`. `ChartIT` applies the chart to a real API server and runs pods with that text. No kubelet has mounted it.
