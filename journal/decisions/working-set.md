# Reading ahead, and saving what is in use

## The problem
At each quarter hour, every meter reads three old entries of its map. A cold read costs about 100 µs of processor time on our virtual machines,
so two cores cannot keep up, and after a failover each read is a request to S3. Version 0.1 [solved this in the job](quarter-hour.md), which copied
the next entries into a value of its own. No stranger's job does that. That page also gave three reasons why the engine could not do it, and each needed an answer.

| objection | answer |
| --- | --- |
| all keys run out of read-ahead together | each load reads a random 96 to 736 bytes further, so keys drift apart after their first miss |
| the miss is still on the event's path | a key that nears the end of a page has the next one fetched in the background |
| a failover loses the pages when they are dearest | the pages at which keys are at work are saved with the snapshot, as one small run |

The saved run stands for all older runs within the bounds of its pages. A new owner fetches it first, and then answers most events without touching the
large runs. It is a copy, so losing it costs only time. The simulator compares it with the runs that it stands for.

Two more rules keep this from hurting other jobs. A key that comes straight back for what follows gets twice as much each time, so a long scan takes
few round trips. And a large scan passes the cache by, so a billing run does not evict the working set.

## Not built
- **Learning which entries follow which,** as 0.1's `MissHabits` did. It guessed for a job whose keys all do the same thing, and parked calls made it needless. It is deleted.
- **A prefetch hint in the API.** It is tuning by another name.

## What it cannot do
Read-ahead follows a miss, so the very first quarter hour of a job finds every key cold at once. With 10 GB a worker, results then fell 20.6 s behind and
caught up within a minute. Later quarter hours added 9, 55, 203 and 808 ms. [docs/benchmarks.md](../runs/earlier-benchmarks.md#a-job-that-nobody-tuned) has the current figures.

## A failover still went to the store
The saved run did not at first do what it was built for. After a kill at a quarter hour, the dead worker's keys waited 29, 21 and 46 s, where the tuned job's waited under 3.

A dump of the new owner's threads showed 21 reads waiting for the block cache's one lock, which a thread of low priority held. We took that for the cause, and
removed the lock (`BlockCache` now uses a concurrent map and second chances). The next two kills had that change, and were no better.

We then logged a sample of the queries that went to the store, beside the pages that were saved for their keys. The file was five quarter hours old. Pages that a key had left behind
had also passed for places of work, and taken half of its share. [The next page](two-cores-in-a-move.md) has what we did about it.
