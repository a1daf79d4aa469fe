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

## What is left
Due timers go before the next event, so such a burst delays that range's events for as long as it takes. That is the price of a history
that depends on the log alone. Spread timers out if their exact time does not matter.
