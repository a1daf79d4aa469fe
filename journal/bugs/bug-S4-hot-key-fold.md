# S4. One hot key with a map ran its worker out of memory in a snapshot

**Fixed.** Rank 2, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested keyed state and its migration.
Six million events for one key each changed one of 100 counters in its map. The worker of 512 MiB died in `Fold.open`, and so did each later owner, which had to fold the same commits.

## Cause
A fold opened all of a key's groups at once, with about 200 bytes of readers for each group of 21 bytes.

## Fix
A key with more than 4,096 groups is merged in stretches of that many, and then the stretches are merged. Deletions of cells and of ranges are kept in between, since they apply to older stretches and runs.
Such a key's surviving cells are copied once more. Other keys are folded as before.

## Test
`HotKeyFoldTest`. Without the fix, a million groups allocate 280 MB, and the test allows 100 MiB. Its other case holds deletions across stretches against a model, with two keys of one hash.
In the first reproduction, run again, the worker lived and the total was 6,000,000.

## Attacked
The stretches were cut to two groups for an experiment, so that nearly every fold merged in stretches. 200 seeds of the simulator passed. So did 130 runs of a job that is checked against a model,
with maps, lists, range deletions and timers.
