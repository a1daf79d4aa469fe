# Timers that move with their range

**The problem.** A new owner has none of its state at first, and learns a key's only when an event touches it. A timer is the
opposite: it must fire when its key has had no event. So the new owner needs to know what is due at once, before its first event,
without waiting for the move, and the answer must survive any split or merge.

| option | what a move costs | why not |
| --- | --- | --- |
| a heap in memory, sent with the handover, as Flink's heap timers are restored | all timers before the first event | 40 million timers are a stall, and a failover has nobody to send them |
| timers among each key's cells, and a heap rebuilt by a scan | reading every key | the same stall |
| one index for each range, in order of time | one page | a split would have to rewrite it, and is meant to be metadata |
| **one index for each 64th of a partition, as ordinary cells** | one round trip of up to 64 pages | ranges can be cut only at those bounds |

The last needs no new code for commits, snapshots, moves, recovery or savepoints, so the first three were not built. Each grain has
a made-up key whose hash lies in it. Setting or cancelling a timer is a blind write to that key. Memory holds at most 64 timers a grain
beyond the cache. The price is that a stage with timers is balanced in 64ths of a partition, so a hot key takes its whole grain along,
and that a stage cannot gain timers in an upgrade; it starts from a savepoint instead. Stages without timers are cut as before.

## A million timers at once
A million keys each have a value and a timer for the same moment; each timer reads the value, emits it and clears it. The watermark
passes just after the command to rescale. Seconds until a consumer has the last result, with every result checked. One run each, on six
cores of a machine that was heavily loaded by other work, so read them as ratios.

| | first version (`29ea49e`) | now (`46879f8`) | now, without rehearsing timers |
| --- | --- | --- | --- |
| one worker at rest, twice | 9.4, 8.8 | 3.9, 4.2 | 3.4, 3.4 |
| 1 → 2 workers | 8.2 | 5.5 | 12.3 |
| two workers at rest | 4.5 | 2.5 | 1.6 |
| 2 → 4 | 6.6 | 4.3 | 6.2 |
| 4 → 1 | 13.2 | 8.2 | 17.2 |

In every move the first result came within 0.12 s. Rehearsing the timers behind one that misses, as we do for events, halves the time in
a move. At rest nothing misses, so the last column's lead there is the machine's noise.

We guessed that finding the earliest of 64 grains was the cost at rest. It was a tenth. Most was the cache: to add or delete one cell it
encoded its whole page again, which for a meter's few large cells had never shown. Now only the neighbouring cell is encoded again.

## When memory is full
A join [could not catch up](../bugs/bugs-found-by-chaos.md#a-join-that-did-not-catch-up-in-two-minutes) in the fault check, whose workers have a cache of 1 MiB.
We suspected the planner, which counts events and not their cost, and the join's sweep. Then we measured. One worker with that check's
settings got 100,000 of its inputs at once, which are 521,000 events and about 430,000 timers in all stages. That took 50 s, and 6 s with the usual cache and JVM.
Counters showed that **275,000 timers held their range up for a read**, against 8,000 events. So rehearsing timers did nothing here, and it took a
quarter of the loop's time. It took 8 timers from each grain, however far ahead, showed each only once, and nothing kept their pages: they were gone before their turn.

| change | timers that held a range up | seconds |
| --- | ---: | ---: |
| before (`16ebf76`) | 275,000 | 54 |
| rehearse in the order of firing, in rounds as long as their pages fit, and keep those pages | 47,000 | 28 |
| and the join no longer remembers which sweep it has asked for, since setting a timer again needs no read (`a6f5f16`) | 33,000 | 27 |

Those are single runs with the counters in. Without them, old and new side by side on four cores each of a busy machine: 52, 54 and 53 s against
26, 32 and 36 s, with equal numbers of results. An earlier try at only keeping the pages had gained nothing, probably because it kept the wrong ones.
`BacklogTest` shows the same without a clock: 1,000 timers took 2,309 reads in a row before.

At first a round passed over the timers that a grain had not read yet, and those still waited one by one. Now each grain reads 32 ahead, and a round
ends where the first of them knows no more. With a cache of 4 MiB and reads of 1 ms, 20,000 timers took 6,477 simulated ms before that, and 110 after.
The table was not measured again.

A reviewer then found that a round could reach past timers that their grain had not yet read, and count them as rehearsed. It now ends there (`0a146b8`).

Reading the code turned up a second fault. A map that is used as a queue left an empty page for every 512 bytes that had ever passed through, and
a scan from its start touched them all, so that none was evicted. An emptied page now joins an empty one before it.

## Since then
Timers of one time now fire grain by grain, and a row of them is deleted with one write: see [NEXMark](../runs/nexmark.md#where-a-windows-time-went).

## What is left
Due timers go before the next event, so such a burst delays that range's events for as long as it takes. That is the price of a history
that depends on the log alone. Spread timers out if their exact time does not matter.
