# A cache that is a tenth of the state

## The problem
NEXMark's query 5 had a p99 of 400 ms against a target of 150. [Timing every pattern](../../bench/patterns/README.md) then showed that most cost at least four times as much with a tenth of the cache, and that lists and de-duplication cost over ten times.

## What we found
We ran one worker's share of query 5 on four crowded cores, with counters and a profiler. The figures are for each closing, which is every 2 s.

**The cache's hand raced.** Pages that lie ahead of a key could keep half of the cache, and unflushed writes took the other half. The hand made 2 million steps to evict 20,000 pages, and opened 140,000 flat keys only to keep their pages.
An earlier attempt had [shortened the sweeps](near-the-hardware.md#what-lost), which treated the symptom.

`b0acbce0` has each change behind a letter of `-Dx=`. Side by side on sliding windows, the differences among A, C, D, E and F were within the noise, so the table has counts and profiles.

| change | what it gains | kept |
| --- | --- | --- |
| A: pages ahead give way to unflushed writes and waiting calls | With F: steps 2.0 → 0.55 million, keys opened 140,000 → 12,000, and sweeping 194 to 305 → 82 ms. Alone, in `PagesOnTheWayTest`: 423 misses of 500 reads → under 100. | yes |
| B: indexes may use the memory that filters of entries leave, while they are in use | Lists, side by side: 123 and 128 → 81 and 99 µs an event. Reading indexes and roots again had been nearly half of the readers' time. | yes |
| C: the keys that hold timers stay open | Setting timers took 19 ms less, and sweeping their pages 20 more. | no |
| D: a timer's usual pages are loaded ahead for a key that is partly cached too | Parking in timers: 22 → 16 ms, in runs that differed by as much elsewhere. | no |
| E: a timer that is not due is not queued to peek again | Such futile turns and their sorting were a sixth of the engine's thread in de-duplication. Not timed apart. | yes |
| F: the hand rests after a round that freed little | Not shown apart from A. | no |
| G: a commit waits a little while timers are firing | Nothing, since input that waits behind the timers already has that effect. | no |

A was later changed to begin only when writes and calls hold over a quarter of the cache, so that it leaves [bursts over cold state](bursts-over-cold-state.md) their room. The figures are from before that.

## What is left
**Query 5 still misses its target.** The crowded worker's p99 went from 776 and 1,046 ms to 562. But [five workers on ten cores](../../docs/benchmarks.md#the-cost-of-an-event) have 466 ms, where an earlier build had 404 on sixteen cores of another machine,
so no gain is shown at that size. A closing costs the engine's thread about 50 µs a timer, spread over loading, calling, JSON, setting the next timer and committing. 150 ms needs about 20.
We believe that takes another design: closing a window by one scan of its panes, with no timer and no cached page for each key.

Interval joins, joins as of a time and `inTimeOrder()` are the dearest patterns. Each holds every record in state, under a timer of its own, until the watermark has passed it. Their profile is flat too, and they were not changed.
