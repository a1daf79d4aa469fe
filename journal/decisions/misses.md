# What a miss costs

*[Parked calls](calls-that-wait.md) have replaced the look-ahead that this page describes.*

## The problem
At a new quarter hour each meter reads three old slots: a day, a week and 35 days back. For some seconds nearly every event
does. On 1-core machines at 15,000 events/s a worker, the first such stretch put one worker 7 s behind, with no rescale.

Reading the code with the profile in hand showed three kinds of waste. They were fixed together, so we cannot say what
each gave; the same stretch then peaked at 1.3 s (one run each, 100,000 and 60,000 meters).

1. **Every run was read for every slot.** History arrives in time order, so each run holds a stretch of slots of every
   meter, and the filter on (key, state) lets all of them through. A run's root now has the first and last name of each
   state, and a read passes over runs whose names lie elsewhere: one block in place of up to eight. The first version ended
   a page where a skipped run began, which the tests of the run files caught as needlessly short pages.
2. **A scan of one slot loaded 2 KB,** meant as read-ahead. For 200,000 meters that is 800 MB through a 512 MB cache. A scan
   now loads what it asks for.
3. **Misses were found one at a time,** each with an abandoned call and a round trip. Keys do the same thing at the same
   time, so `MissHabits` loads with a miss whatever followed it for the last two keys watched. One key in sixteen goes
   without the guess, or a habit that had ended would never be noticed.

## Look-ahead that undid itself
Pages loaded for events far down the queue were evicted before their turn when memory was short, so each event missed again,
alone. See [bugs-found-by-chaos.md](../bugs/bugs-found-by-chaos.md). A page now records the last event that needs it and stays until
that has run, and look-ahead may hold a quarter of the cache.

## Look-ahead that passed over misses
On 8-core machines the hard cases then still added 0.2 to 2.9 s, always in the second in which the quarter hour began, and we
took it for a shortage of processor time. The profile said otherwise: the loop was busy for about a tenth of that stretch.
The ranges were waiting, one round trip at a time. Look-ahead had two short cuts, each with a comment explaining why it was
cheap. It skipped an event whose key was already loading, and it did not check an event again after a guess. Either way the
miss was found only at the head of the queue, where it holds up the whole range, and in a new quarter hour there are thousands.

Every queued event is now rehearsed until it has no misses. `bench quarter-hour` with 48,000 meters on 8 cores went from adding
468 and 612 ms (grow, shrink) to 50 and 65, one run each; [docs/benchmarks.md](../runs/earlier-benchmarks.md) has the full cases.

## A billing run in a move
`bench billing-run` on 2-core machines added 1.7 s. The old owners' loops stalled for 100 to 340 ms at a time, for two reasons.

- **Filling gaps was quadratic.** A meter's history is often cached in dozens of fragments, and for each gap between them the loaded page
  was read again from its first cell: 8 ms a bill. One pass, copying cells as they lie, brought the run to 0.6 s.
- **"The last two keys" was a poor teacher.** Events with the same misses end in the same round trip, so bills were seen in rows, though they
  were one event in 75. Two in a row made every first touch fetch a whole history. We inferred this from the old owner's disk reads in that second,
  which were several times what the bills needed. A miss is now guessed only if it followed for most of the last few hundred keys.
