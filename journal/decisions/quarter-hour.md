# The quarter hour, at 10 GB a worker

*The engine now [reads ahead by itself](working-set.md), and the job that this page describes is at the tag `v0.1.0`.*

## The problem
The headline benchmark added 3.2 to 9.6 s, and 0.5 to 0.8 s with no quarter hour in it. We had been making misses cheaper
([misses.md](misses.md)) without knowing what was left to gain. So we first had each worker log where its events wait
(`TIDEWATER_LOG=debug`), and laid that beside each second's processor time by thread, disk requests and collections.

A cold read on these virtual machines costs about **100 µs of processor time**, most of it in the kernel and the hypervisor, so two
cores top out at 12,000 to 15,000 a second. A meter's first reading in a quarter hour needs three old slots, which is 45,000 a
second. No tuning closes that gap; there have to be fewer reads.

## Options
- **Cheaper reads,** by submitting them in batches (`io_uring`). Perhaps a factor of two, for native code on one system. And after a
  failover they are requests to the store, where even that is a hundred times too slow. Not built.
- **Read ahead in the engine, and keep the pages.** The next 32 slots come in the same block for nothing. But they are 14 bytes each where the
  job wants 2, all meters would run out together, and a failover loses them just when they are dearest.
- **A prefetch hint in the API.** It takes the reads off the event's path, but has the same trouble with failover.
- **Read ahead in the job,** into a small value of its own. That value is state like any other: committed, in the newest runs, first to move
  and first to be recovered. Meters choose their first stretch by their id, so one in 32 reads its history in any quarter hour,
  and each at its own time within it. At first they did so as it began, which was still 2,000 requests a second to the store after a failover.

We chose the last: `Outlook`, 100 lines. It is the job's doing and not the engine's, and we say so: **a job whose keys all touch cold
cells at one moment is limited by its disks**, on any engine. The peers run the same job and have the same benefit.

That left one storm, at a meter's first reading after its history had been loaded, when it had no outlook yet. At 10 GB a worker results fell
16 to 25 s behind for a minute. The profile that fills a meter's month now reads the outlook too (`e78f800`), and the longest wait in the first 15 s of
live traffic was 0.3, 0.5 and 2.0 s. The reads have moved into the load, where nobody waits for them; they have not gone. A load of less than a full month
does not do this, since the job cannot tell which profile is the last, and reading ahead after each would multiply the load's reads.

## What was under it
Single runs, each with the changes above it; 1 million meters on 2-core, 4 GiB workers. [The benchmarks](../runs/earlier-benchmarks.md) have the repeated ones.

| change | added p99 growing, ms |
| --- | --- |
| before | 3,213, 4,450, 9,640 |
| the outlook; snapshots in turn and at low priority | 981; and 351 with a quarter of the history |
| misses learnt as a group, the JVM's code locked in memory, no profiler attached | 164 with a quarter of the history |

- **The spikes "every 13 s" were not the collector,** as we had guessed. That is how long 32 MB of journal takes. A worker's eight ranges began
  together, so they took their snapshots together for ever, two at a time on two cores. Each now goes when its share of the journal has filled.
- **A move began with 20 to 40 major faults** on each worker, with up to 2 s of disk time: runs had pushed the JVM's own libraries out of the page cache,
  and the kernel read 8 MB around each fault. They are now locked in memory, and a move begins with about one.
- **Our profiler made some of what it showed.** Attaching it starts a second JVM on a machine with no memory to spare.
- **Lower priority is enough.** We suspected that the compiler and merges delay the loop's wake-ups in spite of it. A chain of four
  threads under three spinning ones at niceness 10 lost 0.4 ms on average, and `SCHED_IDLE` did no better.
