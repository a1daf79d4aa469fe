# State in memory: pages that know their bounds, and the journal's own bytes as the recent layer

## The problem
Five things need a range's latest writes: the next event, the commit, the snapshot, a new owner, and a failover. Three
rules bind them. Nothing uncommitted may leave; nothing fetched may replace a newer write; and "not fetched" is never
"absent". Work on the loop that grows with the working set is a stall, and 200,000 keys is an ordinary working set.

These choices were made on paper, before there was anything to measure. The costs given are estimates.

## Options for the recent layer
1. **Three tables: pending, recent, cache.** The textbook shape. Each read looks in up to three, a commit moves cells
   from one to the next, and a snapshot walks `recent` on the loop: about 10 ms for 100,000 keys.
2. **Serialize the frozen range as a run at release,** so that a move has only one mechanism, block reads. But the first
   event on the new owner then waits for the whole working set to be sorted and written.
3. **Keep the journaled sections.** The loop has already encoded every change once, for the commit. Keeping those arrays
   *is* the recent layer. A snapshot folds them on another thread; a new owner is sent them; a failover reads the same
   bytes from the journal. Memory is then only a cache whose written pages are pinned until a snapshot has them.

We chose 3. It costs up to 32 MB a worker, and the fold sees a key once for each commit that touched it.

## Options for the cache
- **Cells, with tombstones, over separately cached pages.** A scan has to merge the two, and evicting either needs care.
- **Only pages.** A page says "between these names, these are all the cells". A write changes the page that covers it,
  or makes a page of one cell. A fetched page is cut to the gaps between those already there, so "newer wins" and
  "absent is known" hold by construction, with no versions and no tombstones.

We chose pages. One hazard is left: a write that has been snapshotted and evicted leaves a gap, which the old owner would
fill with the past. So a key is never evicted while it is loading, and a range notes in a bit set the keys whose writes it
has evicted and no longer asks the old owner about them. The model finds the wrong answer if either is removed.

## A miss
The job's API is synchronous, so a miss unwinds the call, which runs again when the page is there. We thought of letting
a rehearsal run on past a miss, as if the cell were absent, to find all its misses in one pass. That shows a job state
that never existed, on which it could loop for ever. A chain of misses therefore costs a round trip for each link; the
chains of different keys overlap.
