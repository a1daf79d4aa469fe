# S1. Restarts while the store took no uploads left a range that no worker could load

**Fixed.** Rank 2, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested keyed state and its migration.
The store was full, and the worker stopped after 64 MiB of journal, as it should. After each restart it wrote 64 MiB more. From about the sixth on it ran out of memory,
and so did every later worker, even once the store had room.

## Cause
A new owner holds its inherited spans in memory until the store has their runs, and nothing limited them. Each epoch could add to the pile. And a worker that was given
the ranges of many others brought all their spans at once.

## Fix
- A range whose keys have inherited several spans writes nothing while it reads them from a journal. If they are larger than `snapshot-journal-bytes`, it also waits until the store has them.
  With a live old owner it waits only if they are that large and its upload has failed. So a move is never held while the store works, and neither is a first failover.
- `SpanBudget` gives a worker half of `cache-bytes` for inherited spans, or what one failed worker can leave if that is more. Beyond that, only the range that began first goes on
  bringing its spans, and the others follow as memory is freed.

What it cost: a second failover, before the first has been saved, can wait for one upload. A worker that takes over from many reads their journals one after another once its budget is full,
and while the store takes no uploads, the ranges beyond the budget wait.

What it does not cover: a worker that copies a savepoint's parts, or tries new code on the state, reads spans outside this budget.

## Test
`UnsavedSpansTest`. Without the fix, the last owner brings 36 MB in each of its two cases, where the limits are 12 and 10 MB.
In the first reproduction, run again with twelve restarts, no worker ran out of memory, and all 98,000 results came once the store had room.

## Attacked
The fix was only read, and nothing was found to be wrong. Two cases were not run. A joined range that inherits many large spans is one range, so the budget did not bound it. That has since been fixed, as [Q4](bug-Q4-spans-of-a-joined-range.md).
And if the range that began first cannot read its journal while the budget is full, the others wait until it can.

Later the reproduction was run with eight ranges on the worker, and eight restarts. Nothing ran out of memory, and all 70,000 results came once the store had room.
