# ST5. A growth of a job with several stages and 48 partitions can add over 500 ms

**Open.** It is a case of [K46](bug-K46-latency-not-shown-at-size.md) that needs no large state.

## How it showed
It was found in an outside test of 9d552cb60, on real processes. Four stages went from two workers to three, which moved 3 MB. Three growths added 538, 343 and 487 ms to p99 in the worst second. With 6 partitions they added at most 195. It has not been measured again on this build.

## Cause
It is not known. Each handover took under 0.1 s.

## Test
It has none, since no cause is known and only a timed run shows it.

## A way around it
None is known.
