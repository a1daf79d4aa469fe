# A failover in one round trip to the store

## The problem
With [complete saved sets](lost-disks.md) and [shards](shards.md), events of a dead worker with a million keys still waited 7 to 12 s, and 14 s with a store that took 1 to 2 s a request. The targets are 2 s and 5 s.

## Where the time went
A worker now logs the steps of each takeover, and `bench/failover-phases` gathers them. These runs are of `bench/lost-disk` on a quiet machine with 32 cores, old and new in turn, three times each.
The million meters had 20 cores for all their processes, while the 10 GB ran on the other 12. All answers were right, and all 40 ranges restored a set in every run.

The figures are seconds after the fence, by which the median range, 90% of the ranges and the last one had finished a step. They are from the run with the median wait.

| a million sparse meters, at a quarter hour | before (`1e26e8008`), one heir | after (`3831f4323`), four heirs | limit |
| --- | --- | --- | --- |
| term closed, and range begun | 0.19 / 0.21 / 0.21 | 0.11 / 0.12 / 0.12 | 0.03: four round trips to Kafka |
| journal read | 0.53 / 0.53 / 0.53 | 0.65 / 0.73 / 0.73 | 0.10: 32 MB, unpacked at 500 MB/s |
| journal folded | 1.81 / 1.84 / 1.85 | 0.67 / 0.79 / 0.79 | 0.12 |
| set downloaded | 6.27 / 6.35 / 6.39 | before the fold | 0.16, beside the journal: 80 ms, and 4 MiB at 90 MB/s |
| set installed | 7.29 / 7.31 / 7.31 | 1.22 / 1.35 / 1.36 | 0.25: 1.7 CPU-seconds on 20 cores |
| first commit | 7.41 / 7.52 / 7.53 | 1.18 / 1.34 / 1.34 | 0.28 |
| caught up | 11.8 / 12.7 / 12.9 | 1.66 / 1.82 / 1.87 | 0.30 |
| from the kill to the fence, in each run | 0.65, 0.22, 0.44 | 0.89, 0.96, 0.42 | 0.08: the kernel frees a heap of 10 GB |
| **longest wait, in each run** | **11.8, 9.0, 7.4** | **2.6, 2.4, 1.7** | 0.4 |
| every second's p99 under 500 ms after | 24, 23, 12 | 4, 3, 2 | |

| 10 GB in a billing run, on one heir | before | after |
| --- | --- | --- |
| journal folded | 1.28 / 1.29 / 1.29 | 0.63 / 0.64 / 0.64 |
| set downloaded | 3.29 / 3.64 / 3.66 | before the fold |
| first commit | 3.96 / 4.07 / 4.14 | 0.98 / 1.04 / 1.15 |
| caught up | 7.4 / 7.7 / 7.9 | 2.5 / 2.6 / 2.6 |
| **longest wait, in each run** | **6.2, 5.5, 5.7** | **3.2, 2.3, 2.8** |

There was hardly a tail. All ranges stood in the same queues, and so finished together. In a run on eight cores, the heir's engine thread ran for a fifth to a third of the time until the sets were installed.

## What the ranges waited for
| cause | now |
| --- | --- |
| A range needs about twelve runs, of which ten have 50 to 400 KB. Each took one request for its root and then more for its pieces, six runs at a time, on 16 threads for all ranges. That is about 1,300 requests of 55 ms. | `FirstDownload` asks for all of them at once, as whole files in pieces of 4 MiB. It reads a root first only for a small part of a large run. |
| Those threads also folded the journal, which so waited 1.3 s for downloads. They then uploaded what had been folded, four requests for each of 80 files, and the scans waited for that. | Downloads use the threads for remote reads, and the fold and the scan those for local work. |
| The first 16 misses went to the store, at two round trips for each run, and the range's next event was among them. | A miss that needs the store waits for the download. |
| Each range started 512 calls ahead, which could only be parked and were tried again at each tick. In one profile the collector paused for 0.35 s of 2. | No call is started ahead while the cache is being filled. |
| One spare took all the keys. | Spares are borrowed; see below. |

These were measured only together. With the slow store, one run on a crowded machine gave **3.1 s**, against 14.1. Its first commit came 2.2 s after the range began, which is the slowest of its requests.
`SavedWorkingSetTest.aFailoverWaitsForOneRequestToASlowStore` holds the engine to one round trip.

A download streams to the disk through a buffer of 128 KiB. Pieces in arrays would have needed as much heap as the set has bytes, or several waves of requests.
A second request still overtakes a slow one, and each byte is written only by the first to bring it, so the loser cannot bring a deleted file back.

## Borrowed spares
An heir takes at most 256 MiB of what the dead worker had in its cache, if there are spares enough. The runs above had a bound of 512 MiB. The cache's size stands in for the number of keys, since reports have it already.

| option | |
| --- | --- |
| Plan by load, as for other failovers | The spares are empty, so they get nearly everything. With a third of the fleet dead, each takes a whole worker's keys. |
| **Equal shares of what was lost, for survivors and spares alike** | Chosen, if that gives no survivor over a third more load. Otherwise only spares share. |
| Let the spares that are not needed afterwards exit, as after a shrink | A job would have no spares after its first failover. They are fenced once they hold nothing, and join again, as a slow worker does. That needs no new message. |

The price is that most of the state moves twice: from the store, and then to its lasting owner. That second move kept p99 under 500 ms in every second that was watched.
At first a worker that came back with its disk got nothing, since its keys had landed on so many heirs by then (`ManyReturnsTest`). While spares are borrowed it now gets them back.

## Why some ranges had restored no set
Earlier runs on a crowded machine had restored only 32 to 34 sets of 40. We could not repeat that, but a log of the saver on such a machine shows how near it was. It saved one range at a time:
0.8 s to copy 25,000 keys and 1.7 s to write and upload them, or about 6 s in all while the loop was busy. The last range had its first set 130 s after the first, and only 40 s before the kill. The first had saved a fifth of its keys, and waited as long for its second turn.

So we take it that those ranges had not had their turn. Now a lacking set's pass begins while up to two others are uploaded, and a busy loop pauses for 25 ms and not 100 while most of a range's keys are unsaved.

## Wrong guesses
- We expected missing sets to explain most of the wait. With all 40 there, it was still 7 to 12 s.
- The first download was at first started from the loop, with a new thread for each request. Starting a thread waits until it has run, and on full cores the last range began after 1.1 s instead of 0.14. Another thread now starts them.
- We thought that we had found and removed most of the time from the kill to the fence. We had not; see below.

## The second step
`80eec68a1` halved an heir's share, overlapped the saver's passes, and has a spare rehearse a restore (`RestoreDrill`). It was timed against `518e5657f` as above, with 80 and 55 s of warm-up. All answers were right.

| seconds, in each of three runs | before | after |
| --- | --- | --- |
| a million meters: heirs | 4 | 5 |
| last range's first commit, after the fence | 1.52, 1.38, 1.41 | 1.31, 1.27, 1.21 |
| last range caught up, after the fence | 2.11, 1.96, 1.94 | 1.62, 1.56, 1.49 |
| **longest wait** | 3.0, 2.3, 2.4 | **2.4, 2.5, 2.0** |
| every second's p99 under 500 ms after | 16, 3, 3 | 3, 3, 2 |
| 10 GB in a billing run: heirs | 1 | 2 |
| last range's first commit, after the fence | 1.38, 1.03, 1.28 | 1.40, 1.26, 1.25 |
| **longest wait** | 3.5, 2.9, 2.9 | **3.9, 3.1, 2.8** |

The million meters gain 0.15 s after the fence, which is lost in the noise before it. The last range's runs had 13.5 MiB instead of 9 to 11, so its set was probably more complete.
A second heir gains the 10 GB nothing. Their scans took 0.26 to 0.29 s against 0.27 to 0.29, so **the drill shows no clear gain**, and should go unless a run on two cores shows one.

## What stands in the way
**The targets of 2 s and 1 s are missed.** Catching up in 10 s holds.

- **From the kill to the fence takes 0.2 to 1.2 s**, and most often over 0.7. An idle JVM with a heap of 10 GB closes its connections 75 ms after a kill if it has huge pages, and 1.07 s if not. We did not check which the workers had.
  The benchmark also deletes the dead worker's files at once, so that the dying process has to free them. A small program with 2 GB of files took 468 ms so, and 161 otherwise.
  The benchmark was then made to wait for the exit, but that wait ends after 1 ms, since a killed process loses its command at once. So the second cause is still in all these figures. `1b5131074` waits for the last thread instead, and has been neither compiled nor run.
- **Reading the journal takes 0.45 to 0.7 s**, in about thirty reads that follow one another, and every heir reads all of it. The download hides behind it.
- **The scan takes 0.25 to 0.5 s**, and starts only after the fold, since it merges the journal's writes. It could run beside the read if a shard took those later.
- **Bills take another 1.1 to 1.5 s to catch up**, since their histories come from the store. That was not profiled.
- **A slow store is quick only for keys in the set.** `--kills slow_store` killed two of six workers with 120,000 meters, after a warm-up of only 45 s and with `snapshot-journal-bytes=2MiB`. All 16 ranges committed within 2.3 s of the fence.
  But 770 misses followed, and those that went to the store held up their ranges for several requests each. The longest wait was **8.6 s**, in that one run, and catching up took 29. The rest of the files, under 200 MB, took as long.
  The choice between misses and copying counts bytes, and not the store's delay.

The full 50 GB, survivors with a million keys of their own, what those keys suffer meanwhile, and heirs with two cores were not measured here. [A later run](../runs/a-worker-with-50-gb.md#third-run) has all but the last.
