# Steering a copy by why events wait

The rules here have since been replaced: see [copies-in-idle-time.md](copies-in-idle-time.md).

## The problem
The [first pacer](pacing.md) knew that events were late, but not why. On 2-core machines with 10 GB a worker, falling behind then fed on itself in three ways.

- **It stood aside for events that waited for the copy.** A kill 35 s after a start cost 21 to 26 s, since every miss went to the store while the copy stood still.
- **Its deadline outranked events.** One machine did 19,700 events/s while copying 4 MB/s, and 7,000 at the 40 MB/s that the deadline demanded. A source never yielded at all.
- **One range bore the whole shortfall.** Behind an older backlog it got a turn twice a second, and 34 events/s.

[A later page](bills-in-a-move.md) adds two rules, for fetches that queue and for an idle core.

## What we do
Ten times a second a node looks at the age of its oldest event, at its loop's idle time, and at the time for which the loop had work but no core. `TransferRate` then yields,
hurries or strolls, by the same rules on both sides. A range that is late for state tells its source so, with each request.

| option | what speaks for it | why it lost or won |
| --- | --- | --- |
| Stand aside for 30 s at most, and keep the deadline hard | the move ends on time | the three faults above |
| Copy everything unpaced whenever misses pile up | one line, and that kill took 2.3 s | at 10 GB the copy [takes the cores from the backlog](failover-from-the-store.md) |
| Yield whenever the loop is full | one line, and overtaking orders added 4 to 9 s instead of 16 to 25 | with spare cores it gives events nothing, and 6 GB would take 25 minutes |
| **Yield if the loop is full and also short of a core; hurry if it has time and events wait for state** | acts on the cause | kept |

The figures of the two middle rows are from single runs of patches to `f82a90be`. We did not build them again.

A stopping worker's deadline outranks events only if twice the move's even pace would meet it. Missing it costs reads from the store, and trying in vain would cost a backlog too.
The old pauses, in which a node learnt how long commits usually take, are gone. It now learns that whenever its rate is at the least.

## The last tenth
We found three possible reasons for a crawl by reading, and have not shown which one it was. A node asked for only 20 ms of its rate at once, which is too little if a busy source takes longer to answer.
A slow source could hold all of those places. And the largest files came last, often from one source. The window now follows the move's pace, a piece holds its place for 100 ms at most,
and the range with the most left goes first. On separate machines, a new owner's five ranges of 1.6 GiB then all landed after 137.8 to 137.9 s, where the aim is 137.5.

## The tail at 2 TB
In [the second run of the whole fleet](../runs/the-fleet-on-separate-machines.md#the-whole-again), 99% of a grow had landed after 150 s, and the rest after 204. Each machine's bytes sent and received in each second showed two causes.

**A new owner drained its old owners one after another.** It got a partition that two or three workers had shared, and copied one layer at a time. But an old owner whose commits are at all delayed sends only at its own pace,
which is at most twice its part in a deadline. So each took 75 s or more. The five that were still sending after 150 s had sent almost nothing for the first 90 to 110 s. Then they mostly sent 38 to 45 MiB/s, where that limit is 38 for half a partition.
Both ends were over half idle. The last of these ranges landed after 181 s.

| option | |
| --- | --- |
| The new owner names the pace that it needs in each request | Not built. Each old owner would send twice as fast for half as long, and its events would feel that |
| Let a late move catch up by more than twice | Not built, for the same reason |
| **One layer at a time from each old owner** | Chosen. Each needs half the rate, and no message changes |

Our first guess was that the last machines were short of processor time, and yielded. Only one was, to its host or its disk.

**The last 23 s were another move's.** A slow machine was replaced 74 s into the grow. That move had a deadline of its own and kept it, in 130 s, but the benchmark waits until nothing moves.
We did not hurry such a move, since it would take the processor of a machine that is slow already.

## A busy worker that keeps up
In a shrink under bills on two-core machines, the five new owners landed after 145, 150, 168, 180 and 254 s. Three things looked alike in the progress line, and only the last was the pacer's fault.

- No file moved for 25 s. The working set's read-ahead goes first, the copy was yielding at about 4 MiB/s, and the line counts only files.
- The last worker fell 17 s behind. For 100 s it lost 13 to 28% of its time to its host or disk, and its log shows the copy at that same floor.
- Once it had caught up, it still copied next to nothing until the deadline. The rule for overdue copies then gave it 34 MB/s, and the job's p99 stayed at 160 to 280 ms. So it could afford that, and had been yielding in vain.

With a loop that is three quarters full, any collection makes an event 50 ms old, and the rate halves up to three times in the 100 ms in which it can rise once.
A copy that would miss its deadline at an even pace now keeps the pace that it needs while no event is 150 ms old. We did not raise the threshold for all copies, since those on time would then add latency for nothing.
In `MigrationThrottleTest`, with events always 100 ms old, 6 GiB land within 155 s. By calculation, the old rules would take 285.

## A kill soon after a start
    ./tidewater bench failover --slow-s3 --import --workers 1 --peak 1 --partitions 2 --meters 3000 --rate 3000 --worker-heap 512m --warm-up 10s --steady 3s

This has 140 MB and no saved working set. The store answers in 30 to 80 ms, and shares four crowded cores with everything else. One run each, with every answer right:

| | longest wait, s | landed after, s |
| --- | --- | --- |
| the three rules alone | 8.7 | 14.5 |
| with a floor for each read from the store, and misses that wait for a copy which costs less than they would | 3.0 | 2.9 |

Our wrong guess was that events which wait for the store leave the loop idle. The copy stayed at 4 MB/s, most likely because the reads themselves filled the cores.
The two remedies went in together, so we do not know what each gains. The aim of about 1 s is missed here: 0.7 s pass before the new owner begins, and the download takes 2.5 s.

## Prefetches
Keys ask for their next pages just as a quarter hour begins. With no move at all, local reads then took 30% of a one-core worker whose events were seconds behind. We have not split that into prefetches and misses.
Prefetches now get only the loop's spare time, and the rest wait in a queue. They used to be dropped during a move, which made misses of them later.
In the [same benchmark](first-seconds.md#figures), the worst second of a quarter hour with no rescale, after two moves, fell from 5.1 s to 120 ms. Those are single runs, and misses became cheaper between them too.
