# An hour on crowded cores, and a quarter of an hour with no store

Both are runs of [the benchmark of sick machines](../../bench/sick/README.md). They shared four cores with builds and simulations, and for their first minutes with each other. Heaps were 400 to 512 MB.

## The store
`run store-down --window 15m --rate 4000 --history 96 --tail 60s`, at `e981afc6`. **All 4,189,168 answers were right.**

`status` named the store within 5 s. The p99 was 316 ms, beside the relay's 155. The longest wait was 1.24 s, and the worst second was the one in which the store came back.
Workers had used under a tenth of `store-outage-bytes`, so this run says nothing of a full budget.

Before the outage, while the JVMs of both runs were starting, three idle workers were fenced for silence. A fourth was fenced as slow when it was 56 s behind.

## The soak
The first attempt had the default 24,000 events/s. The crowded cores could not carry that, and we ended it before its first rescale.

The second had 4,000 events/s, and **failed** within minutes with false alarms of two kinds.

| false alarm | cause | fix |
| --- | --- | --- |
| A worker that had just joined was fenced for silence, twice. | Its cold code took 3.4 s to start a term, and the leader allowed 3 s for a first report. | It gets 9 s more while its process exists, since it owns nothing yet. |
| A worker was fenced since it was denied the processor 71% of the time. | On crowded cores that figure grows with a backlog. All three had been behind, and it was the last to catch up. | It must also be twice as bad as its peers have been since it was last well. |

A lone backlog on crowded cores can still look like a slow machine.

The third attempt had both fixes: `soak 59m --rate 4000 --meters 2000 --bills-per-second 100`. The job ran for 63 minutes, and grew and shrank 47 times during billing runs.
**No worker was blamed or fenced, but for those that a shrink had released, and all 14,454,662 answers were right.** Its longest wait was 18.9 s, so it shows nothing about latency.
