# KN25. Brokers seemed to use much processor time because clocks were shifted

**Explained.** The clocks had no part in it. The promise check's three brokers use about as much with sound clocks.

## How it showed
In a run of `changes=trims` before d85756c7, the brokers used 3,146 s of processor time in eleven minutes, and the workers 29 s.

## Cause
The check's load, which is many small commits and marks on three replicas. These runs shared a crowded machine.

| run | clocks | the brokers' cores |
| --- | --- | ---: |
| the first one | 61 minutes ahead | 4.8 |
| `check.sh 6109 0 changes=trims`, first four minutes | 61 minutes ahead | 5.8 |
| `check.sh 6109 40 changes=storm`, in its storm | sound | 6.0 |
| `check.sh 930001 60`, after its storm | sound | 5.5 |

In one shifted broker, the threads that serve requests had 71% of the time, and those that fetch for replicas 17%. None spun.

The workers' 29 s misled. The check adds up only the processes that are alive, and that run ends by restarting every worker. While they ran, the six workers used 2.3 cores.

## Test
None, since nothing was changed.
