# KB5. Timers of very long keys with a shared prefix exhaust a restarted worker's heap

**Open.** It takes keys of about 200 kB that differ only at their ends. Keys of 10 kB do no harm.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. 3,000 such keys each had a timer of the same instant. A worker with a heap of 512 MB was killed once, and then ran out of memory two to four times in a row. 9d552cb60 did not crash.

## Cause
Loads of timers are bounded by ending a page at a short separator between two names, and `LongNames.cutBefore` finds none between these. What has made that worse since 9d552cb60 was not traced.

## Test
It has none. The simulator does not limit a worker's heap, and the case needs 600 MB of keys.

## A way around it
Use a hash of such a key as the key.
