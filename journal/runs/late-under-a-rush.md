# Seeds that caught up late under a rush

## The problem
One `ALARMS` seed in ten sends an event every few milliseconds. At `8bce8c08`, seeds 5002707 and 5008592 then missed their minute by 7 and 17 s,
with right answers. The rush was taken out before anybody knew why. That was wrong, since the engine was at fault, and it is back.

Once a worker holds twice its cache, a range that has written anything waits for its flush. We logged what was in the cache at every step of the
slow worker, and took the means over its 48 to 58 s of catching up.

| seed | cache | time at over twice that | unflushed pages | keys kept only by waiting calls | flushes running | events a flush |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 5002707 | 2,062 | 100% | 2,643 | **9,333** | 1.9 | 1.4 |
| 5008592 | 2,660 | 92% | 1,270 | **3,960** | 0.9 | 1.0 |
| 411, after the first fix | 2,066 | 97% | 3,106 | 887 | **1.96 of 2** | 1.6 |

## Keys that no flush frees
A range looks ahead by up to 4,096 calls, and each keeps its key in the cache, at 144 bytes and the key's length. `RunAheadBudget` charged only
the state that calls held. So the keys kept the worker over its limit, whatever it flushed. A real worker with a cache of a few MiB, or with long keys, could do the same.

The budget now bounds those keys too, to half the cache. They are counted apart from the calls' state, or keys that only wait would leave no room
for any call to start. On the build of that day, the two seeds went from 85 and 86 simulated seconds in all to 40 and 50.

## Tiny flushes that took turns
Seed 411 was 4 s late without that fix, and 11 s with it, since it then looks ahead less. Its one worker has six ranges, each with a key or two
unflushed, and they queued for two flushes at a time. That limit saves processor time and bandwidth, of which such flushes use next to none.
When processing waits and the whole worker has 4 KiB or less to flush, its ranges now flush together. The seed then had 10 s to spare.

| other option | why not |
| --- | --- |
| a second minute for a worker that flushes back to back, as `LEDGER` has | The workers of the first two seeds did that too, so it would have hidden the bug. |
| the same, only if the memory over the limit is about one key a range | Built. It excused 5008592 without the fix, and did not excuse 411. |
| more flushes at once whenever processing waits | It would change how real workers load history, and we had not measured that. |

## Wrong guesses
We first took all this for the limit of flushes that [`LEDGER` had met](changed-tests.md#a-second-reader-on-the-later-changes), which would have meant that the check was wrong.
Our first probe read the worker's clock, which advances when it is read, and so made one of the seeds pass.

## What is left
With 2 KB of cache a worker is still slow, so another seed may yet be late: after other changes had altered its run, 5002707 took 68 s in all, where 73 would have failed. Neither change has been measured on real processes.
