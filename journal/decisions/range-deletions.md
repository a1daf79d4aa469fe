# Deleting a range of entries in one write

## The problem
A delete was a tombstone for one cell, and a call may write only so much. A list of 400,000 elements could therefore never be cleared. The sweep of a map
with a time to live could exceed the same limit, and then blocked its range. Each fired timer left a tombstone that every later owner had to read past.

## Options
- **Delete in pieces, over many calls.** The function would see a half-cleared map, or the engine would need a marker that hides the rest, which is a range deletion anyway.
- **A generation number for each map,** raised by `clear()`. It is simple, but every read needs the number first, and it does nothing for timers, joins or a list that drops its oldest elements.
- **Range deletions,** as in RocksDB: one cell that hides a span of names in all older data.

We built the third (`8daf29a`) and did not measure the others. It serves `clear()`, removal of any range, fired timers and a join's old records. None of
them reads what it deletes. A sweep still reads, and is now bounded in bytes and goes on in a later call.

The price is in every reader of cells: the cache, merges, first touches and exports must all honour a span. A test runs random operations on every kind of
state against plain Java collections, through moves and crashes.
