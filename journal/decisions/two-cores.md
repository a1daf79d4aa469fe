# Recovering on two cores

## The problem
`ChaosIT` runs three brokers, two controllers, four workers and the checker. On two cores it was reported to miss its limit: after a storm of faults and a
rolling upgrade, the job has 120 s to catch up. We kept the limit, the load and the seed, and ran that case on separate 2-core machines.

We could not make 0.1 fail there, in three runs. But it used over half of the limit, and our new engine used more.

| build | seconds to catch up, each run |
| --- | --- |
| 0.1 | 56, 67, 76 |
| parked calls | 83, 84, 92 |
| and warm-ups at low priority (`2232025`) | 60, 62, 66, 80, 91, 96, 100, 102, 110, 116 |
| and urgent flushes at normal priority (`db5e740`) | 49, 58, 70, 82, 91, 91 |
| and less bookkeeping (`53308ba`) | 41, 42, 48, 52, 95, 97 |
| and the warm-up on real input (`ae7ae5c`) | 44, 50, 57, 58, 59, 66 |
| and a worker offers itself after 40 s (`241617f`) | 42, 43, 49, 55, 66, 82 |

The same test later drains its workers and has 120 s again. That took up to 94 s and 111 s in the fifth and sixth rows, and up to 60 s in the last.

## What the profiles showed
The workers had almost nothing to do. The two cores went to the brokers, the checker, the JIT compiler, and four restarted workers that were each warming up.

- **Low priority is for work that nobody waits for.** Flushes ran at low priority, but processing stops when too much is unflushed. On a full machine the
  stalled job then waited for a thread that never got to run. A flush or compaction that holds up processing now runs at normal priority.
- **We made the same mistake with the warm-up.** At low priority it stopped slowing the others, but on a full machine it never finished, and the controller
  gives no ranges to a worker that is warming up. The runs near 95 s were idle for 81 s, until the warm-up's time was up. We first read the spread as noise.
  A worker now offers itself after 40 s, and goes on warming until it is needed.
