# A benchmark in which moves collapse
## The problem
On one machine `everyday` showed about 30 ms added to p99. On separate machines, with 10 GB and two cores a worker, the same build added 0.8 to 1.5 s
on the public load, 55 s with bursts of old readings, and 77 s with orders that overtook each other. No fix could be judged without such machines.

## How to slow the network
| option | for | against |
| --- | --- | --- |
| netem in a network namespace | It delays Kafka's traffic too. | It needs root and a kernel module. The kernel that we develop on lacks that module. |
| a TCP proxy before each worker | It needs nothing of the worker. | A node advertises the port that it listens on, and the proxy's work is not on the worker's core. Not built. |
| TLS with the processor's AES switched off | It needs no code. | It gives no delay, and its cost cannot be chosen. |
| **a Java agent that wraps the engine's `Network`** | Delay, cost and rate are each a number, and the cost falls on the worker's core. | Kafka's traffic is not slowed. It finds the engine by name, so `MovesIT` checks that it still does. |

To make a small move last, the agent limits the link. A fixed `transfer-bytes-per-second` would have switched off the throttle, which is part of what collapses.

## What it shows
`moves-small` shrinks from 3 workers to 2, with 4,000 meters and 1,500 events/s. These are single runs on four cores, with every answer right.
The hypervisor withheld 22% of the processor time.

| worst second's p99 | in the shrink | with no rescale | the shrink took | misses that stopped a range in it |
| --- | --- | --- | --- | --- |
| bursts, the bundled job | 10.1 s | 0.23 s | 16 s | 50,645 |
| bursts, the plain job | 33.3 s | 0.27 s | 51 s, of which 30 copied nothing | 148,050 |
| five orders, the plain job | 95 ms | 60 ms | 23 s | 2,141 |

The chain of orders moved 174 MB, where one order had moved 98. At this size its working set is too small to cost any latency.
With `--meters 100000 --history 700 --aged-days 0 --rate 8000 --link 30` the chain's worst p99 was 293 ms, against 76 with no rescale.
With 150,000 meters at 24,000 events/s, the rescale and its control both took over 3 s, so that run shows nothing. The core of the load and the broker was 90% busy.
So four cores have not shown the collapse under orders that overtake each other.
We did not measure what each handicap adds by itself.

## Wrong guesses
- **That four cores could carry 12,000 events/s.** The load, the broker and the controller share the one core that is left, and it was full. The steady p99 was seconds.
  Half of the processor time was being withheld then, so the report now says how much is.
- **That the workers could be pinned as soon as the history is in.** They were still compiling. `moves` now pins them after the warm-up. Even so the small form's steady p99 is
  200 to 360 ms, and falls to 60 within two minutes. So compare a rescale with its control, and not with the steady stretch.
- **That an import worked with several loaders.** Only the first one asks for the job's status, so the others waited for ever to see the history copied.

## Predicting the first seconds
The collapses were mended, and the benchmark then added little where separate machines still added 0.2 to 1.6 s. Its workers had a quarter of a true share's keys, whole fast cores,
and every file in the page cache. It now has 2 → 3 → 2 workers of two cores, with 200,000 keys and 15,000 events/s each.

| to make cores slower | |
| --- | --- |
| a CPU quota | It stalls a process for the rest of each period, and so adds latency of its own. Not built |
| a ballast that is tuned until the worker is 70% busy | A cheaper build would get a heavier ballast, so builds would not compare. Not built |
| **a fixed share of every 2 ms, at real-time priority** | Chosen. It needs root, and the right share depends on how busy the host is |

A limit on memory needs a control group, which a benchmark should not have to own. So it drops a fixed 60% of each large file from the page cache. That cannot show a copy evicting hot blocks.

These are single runs of `9d552cb60` with the plain job, on a host whose other 24 cores were full. Figures are ms added to the steady p99 of about 50 ms, as no rescale; grow; shrink. Every finished run had every answer right.

| | public | herd | bills | orders |
| --- | --- | --- | --- | --- |
| separate machines | not run; 166 and 285; 291 and 24 | not run; 843; 664 | not run; 1,613; 1,120 | not run; 1,606; 818 |
| ballast 40% | 43; 268; 284 | 2,191; 1,113; 4,753 | 31; 117; 659, with 750 short bills a second | |
| ballast 20% | | 2,221; 375; 4,789 | 666; 315; 310, with 1,200 | 165; 106; 297 |
| ballast 10%, all files cached (`952ee5601`) | 49; 68; 29 | | | |

The runs at 40% were ended early, and the herd's had a profiler. So it shows the public load's figure, misses under a herd and under bills, and shrinks that are worse than grows.
It does not show the miss under overtaking orders, since 2 → 3 moves only two ranges. The default is 30%.
The herd and the heavier bills miss with no rescale too, from cold local reads as the quarter hour begins. Steps come 20 s apart here, so prefetches have far less than a quarter hour to catch up.

## An even spread over the stores
An object's name decides its store, and that rule is part of the stored format. An import of 2 TB has only 2,560 large files, so chance gave the fullest of 80 stores 34 GB where 24 is even.
The import now tries names until one falls to the store whose turn it is. That costs some tens of hashes for each file, and no reader changes.
