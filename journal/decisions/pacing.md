# Pacing

The rules here have since been replaced: see [steering-a-copy.md](steering-a-copy.md).

## The problem
Background transfer shares a worker's link, disk and processor with live traffic. Too fast and commits queue behind it; too
slow and released workers cannot be switched off. The right rate differs from one machine, and one second, to the next.

## What we do
Each node has one budget for what it sends and receives. Every 100 ms it looks at its *quickest* commit, since chance slows
some commits and a standing queue slows all, and at how long input has waited for the loop. It raises the rate by 12% or cuts it
by a fifth or more, and never goes below what the move's deadline needs. Two things were added later: a limit on
[bytes in flight](#a-limit-on-bytes-in-flight), and runs stand aside altogether, for a fifth of the deadline (30 s) at most, while events are 100 ms behind.

## Measured
`bench everyday --meters 60000 --traffic zipf:0.8`, shortened, at 75,000 events/s. Eight 2-core workers on separate machines, each
capped at **200 Mbit/s**; three brokers; S3. Three clusters ran each variant once, in rotation, at commit `fb12fdd`. Every answer was
right. The other two variants are `--set transfer-bytes-per-second=10GiB` and `=12MiB`.

| added p99, ms | grow | shrink | no rescale | grow took, s |
| --- | --- | --- | --- | --- |
| paced | 369, 500, 621 | 183, 279, 311 | 0, 1, 12 | 28 to 30 |
| fixed at 12 MiB/s | 473, 795, 869 | 45, 62, 1,171 | 0, 265, 609 | 35 |
| unpaced | 6,091, 6,150, 6,956 | 737, 3,881, 4,029 | -48, 1, 568 | 19 to 20 |

Pacing is worth a factor of twelve against none. Against a fixed rate that was chosen knowing the link it is a little quicker and
about as gentle. **At this link speed it is on the edge of the promise**, and the worst second often comes in the middle of the
transfer, so the pacer still overshoots.

## A limit on bytes in flight
A rate that is too high builds a queue until it is noticed, and eight ranges could have 8 MB asked for: a third of a second of this link.
A node now has at most 20 ms of its rate outstanding, and two pieces at least. In `PacerTest`'s model of a link, that cuts the longest queue
from 47 to 100 ms to 18 to 38, for at most a tenth of the speed. The same trial again, at `6553726`, on two to four clusters:

| added p99, ms | grow | shrink | no rescale | grow took, s |
| --- | --- | --- | --- | --- |
| paced | 109, 201, 290 | 27, 55, 77 | -4, 12, 2 | 27 to 32 |
| fixed at 12 MiB/s | 244, 330, 350 | 24, 942, 215 | 12, -9, 518 | 36 to 39 |
| unpaced | 5,420, 2,099, 2,364 | 836, 724, 671 | -2, -3, -6 | 18 to 19 |

Much else changed between the two trials, so the gain is not the limit's alone. The unpaced runs show what the link can do, and pacing gets
about two thirds of that when growing and 75 to 100% when shrinking. The target is 70%.

## Tolerating a piece
At 200 Mbit/s one piece takes 10 ms, and the pacer tolerates 8. A source's log showed it cutting its rate to 8 to 14 MB/s for commits that had only a piece or two
ahead of them. So `186d313` added a piece's time to the tolerance, and cut from the best recent window and not from the last.

It gained nothing. Three grows of 5 → 8 took 28, 26 and 30 s, against 27 to 32 before, and added 520, 912 and 669 ms. Their network lost packets even
without a cap, so the latency is not all the change's doing, but nothing spoke for it, and `e2a5fdf` took it out.

With two sources and one receiver, the old pacer moved 430 MB in 21 s, the new in 20, and none in 18 (single grows, in a run that was stopped before its
final check). That is 85% of the link. What is lost at 5 → 8 is therefore likely to be in how five sources and three receivers wait for each other, which we have not shown.

## Wrong guesses
- **"Usual" can be learnt between moves.** A new worker's usual commit was an idle one, so under load every window looked
  delayed, and 1.8 GB crawled at the floor for 93 s. The pacer now pauses when backing off has not helped, and relearns.
- **Only moves need pacing.** With no rescale at all, one run added 524 ms; we put that down to merged runs being uploaded at
  full speed. Uploads are now spread at eight times the rate at which state changes, and faster as runs pile up. With leaner
  first touches ([first-touch.md](first-touch.md)) in the same commit, a paced grow went from 1,251 ms, in one run, to the above.
- **A window with no commit is quiet.** In the worst queues none finishes, and the rate rose. It now counts as slow.
- **Overshoot can be cured by care.** Commit `2473c5b` rose by 2.5% near the rate that last gave trouble, and kept two pieces in
  flight a range in place of four. Two runs added 71 and 600 ms growing and 695 and 113 shrinking, one of them with 455 ms in its
  control: no gain that we could see. On one machine moves took twice as long, so it was taken out.
- **A late fetch means that the source is gone.** At 10 GB a worker, new owners saturated their cores and one was fenced in
  mid-move, while the sources were half idle. From the thread counts we inferred that a fetch had timed out and sent every miss to
  S3, which costs far more. A source that is answering anything is now waited for, and store reads run at low priority.

## A reserve of processor time
On two cores the rate rose to 120 MB/s, until the machine had no idle time left, since nothing queues before that. A burst or a collection then
put events half a second behind, for the sake of a move that ended in 40 s of the 150 that it was allowed. The rate now rises only while the engine's thread
is idle for half of the time, and falls when less than a third is left. [two-cores-in-a-move.md](two-cores-in-a-move.md#what-the-spikes-had-in-common) has the runs.

We chose the thread's own idle time over the machine's load. It includes waits for a core, for the collector and for the hypervisor, it needs no system call, and a busy
neighbour that leaves us enough does not slow the move.

The first version showed two older faults, by making slow sources common:
- **A paced piece could outwait its asker.** A source at 4 MB/s kept giving the working set first, so a request for spans passed its timeout of 6 s. The new owner took the source for dead and sent
  its misses to the store, which cost 1.7 and 2.6 s in two grows of two. A source now gives any piece that has waited for half of that timeout.
- **The working set was slowed with the rest.** Its keys then came one by one, for 14 s instead of 3. It now goes at 20 MB/s or more.

## Standing aside for events that wait for the transfer
An outside tester killed or froze a source early in a move, and in 8 tries of 9 a range stood still for 30 s. No answer was wrong. A piece had been queued as an ordinary run's while the source lived.
With the source gone, misses waited for that piece; the waiting events made runs stand aside; and so the piece waited for the events until the whole allowance was spent.
The pacer now asks again for the ranks of queued pieces whenever events wait for a lost owner's state. In four tries since, the longest silence was 1.7 s. The simulator did not find this, since it allows a minute for catching up.
