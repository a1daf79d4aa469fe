# Incremental savepoints

## The problem
Each savepoint [rewrote all state](savepoints.md). Against a store that answers in 30 to 80 ms, 948 MB took 131 s, and so did a second one with no event in between.
That is 44 minutes and 1.9 TB for every savepoint of the whole fleet.

## The options
| | an hourly one adds | when its job is gone |
| --- | --- | --- |
| rewrite everything | 100% | it stands |
| have the store copy every file under the savepoint's own prefix | 100%, but no worker uploads it | it stands |
| pin the job's own files | what has changed | nobody can tell which of the job's files may go |
| **a pool of copies for each job** | what has changed | it stands |

The rewrite remains, for feature level 0 and for a range whose file the store has damaged. The two in the middle were not built.

## Deleting without a lock
[The protocol](../../docs/protocol/savepoints.md) has the rules, and `pool.pml` shows that each of its six safeguards is needed.

- Naming a pooled file after its id would be simplest. But a deletion that timed out could then hit a later copy of the same file. So the name has the savepoint that added it.
- A new savepoint could claim its base, as a restored job does. But `delete --force` ignores claims, and would then break a savepoint that the operator never meant.
  A marker only puts the collection off, and refuses no deletion.

The workers read each copy once. The rewrite verified every block in passing, whereas a damaged copy would be handed on to every later savepoint.
Sharing has a price all the same: one file that is damaged later spoils several savepoints. `savepoint copy` is the remedy.

A part keeps its layers, so the saved working set comes with it. What that gains after a restore was not measured. Exports and repartitioning now merge layers as they read.

## Measured
One run on real processes: one worker, 2.4 GB of freshly imported metering state, 3,750 events/s, and such a store, which copied at 90 MB/s a request.
Four quarter hours passed on a fast clock between savepoints. All 673,704 answers were right. 10 GB was not run.

| | time | added | worst second's p99 |
| --- | --- | --- | --- |
| the first | 36 s | 2,370 MB | 1,460 ms; the load had just begun on a cold cache, and the two causes were not told apart |
| an hour later | 7.5 s | 45 MB, 1.9% | 85 ms |
| two hours later | 7.7 s | 43 MB, 1.8% | 90 ms |

Aged state changes in bursts. `AgingRange 1000 3360 700000 5760` runs the real compactor over 60 days of one range's entries. An hour replaces 0.8% of its bytes
on average, but **62% in the worst hour**. So 5% holds on average, and not for every range in every hour.
