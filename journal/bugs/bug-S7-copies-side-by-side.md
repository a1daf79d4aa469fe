# S7. Calls of several ranges held their copies of large maps at once

**Fixed.** Rank 3, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested keyed state and its migration.
Eight keys in eight ranges of one worker had 90 MB each, and each got an event that called `entries()`. The worker of 512 MiB ran out of memory, and so did every later one.
The same events passed one after another.

## Cause
The limit of 128 MiB is for one read. A call that misses is parked with what it has copied so far, and the call whose turn it is always went on, in every range. So the copies grew side by side.

## Fix
`ParkedCopies` counts what those calls have copied, once that is over 256 KiB. When they hold more than a quarter of `cache-bytes` together, only the one that began first loads more.
The others wait, and ask again every 20 ms. A call that has not asked for ten seconds loses its precedence, since it may be waiting for a stage that waits for it.

What it cost: large copies on one worker load one after another, and their ranges wait meanwhile. Small copies and lazy scans are as before.

What it does not cover: the heap must have room for one call's copies, and a call may make several. What a job collects from a `scan()` is not counted.
A call that holds a copy through a wait of over ten seconds, as for a slow service, lets the next one make its own.

## Test
`WholeMapsTest` has six maps of 500 values. Without the fix 2,247 values are held at once, and the test allows 1,000. `ParkedCopiesTest` has the order of turns.
In the first reproduction, run again, all results came and the worker lived. With both limits set to zero, so that every copy takes turns, 330 simulated runs gave right answers.

## Attacked
Eight keys of 60 MB each got two such events just as their worker was killed, while their views were being read. The spare of 512 MiB lived, and all results were right.
