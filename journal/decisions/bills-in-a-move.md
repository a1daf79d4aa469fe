# Bills, orders and returns

## The problem
On [separate machines](../runs/hard-moves-on-separate-machines.md) the worst second's p99 was 1.2 to 2.7 s when a job was rescaled in a billing run, and 2.2 s
when orders overtook each other. We reproduced both with the plain job and one core a worker, and logged each thread's processor time beside a profile.

The benchmark itself had a fault. Its slow wires were started by a warm-up's thread, and inherited its low priority. Every figure here but the first is from after that was mended.

## The floor
A bill reads 67 KB. Until its range has landed those bytes cross the network, at 16 ns each on both ends. That is 1.1 ms a bill on each worker, where the bill itself takes 0.3.
So the bytes are what is scarce, and every byte of the background copy costs as much as a byte that an event waits for.

## What we found
1. **The copy hurried when it should have yielded.** Events waited for state and the loop was idle, which is the rule for hurrying. But the loop was idle because
   the source's core was full of sending, and the copy took half of that.
2. **Nothing bounded the source's queue.** A miss that had waited 240 ms was read from the store, and its range then asked for more. The source still sent every stale answer.
   On S3 those reads also raise the copy's least rate.
3. **A range asked its old owner for everything until its last byte had come**, though most of its keys had been on its disk for a minute.

## What each change gained
    ./tidewater bench moves-small --jar plain-job.jar --generator com.kestrel.metering.History --cases bills --steps grow \
      --workers 1 --peak 2 --meters 30000 --rate 15000 --link 0 --worker-heap 1500m --set move-deadline=60s

One core is about 90% full before this move begins, which is harder than a true share on two. Each row is one run on a busy machine, with the changes of those above it.
All were stopped early, so their answers were not all checked.

| | the oldest event after 15 s, on the new; the old owner | new owner's events/s, of 7,900 |
| --- | --- | --- |
| wires at low priority | 11 s, and 40 s by the end; under 0.1 s | 4,500 |
| before | 5.1 s and growing; 0.4 s | 5,700 |
| a window for fetches, and the copy yields when they queue | 5.8 s and growing; 2.7 s and falling | 5,900 |
| compressed answers | 0.1 s; 0.1 s. At worst 0.7; 3.9 s | all |

The window gained nothing by itself here, since the bills alone were more than the source could send. It ends the spiral, and compression brings the load within reach.

With all changes, 20,000 meters, 10,000 events/s and 500 bills/s, the worst second's p99 was as follows. That is one run, with all 2,295,874 answers right. We have no such run of the older build.

| ms | no rescale | grow | shrink |
| --- | ---: | ---: | ---: |
| bills | 107 | 322 | 198 |
| bursts | 86 | 318 | 259 |

Reading keys from a half-copied file is part of that run, and was not measured alone. It cannot help a move's first second.

## Compression
For 135 KB of cells like the plain job's, on one thread:

| | size | to compress, ns a byte | to decompress | the sender's cost at 16 ns a byte |
| --- | ---: | ---: | ---: | ---: |
| none | 1 | | | 16 |
| LZ4 | 0.68 | 1.1 | not measured | 12 |
| zstd, level 1 | 0.50 | 2.0 to 3.0 | 0.5 to 1.0 | 10.5 |
| **a shuffle by the cells' length, then LZ4** | 0.50 | 0.7 to 1.2 | 0.4 to 0.7 | 9 |

For all that events wait for it runs on the engine's thread, so its own cost decided. Other pieces of files are packed and unpacked by tasks:
on separate machines they had taken 47% of a source's engine thread in a calm move. On a network that costs 1 ns a byte it gains no processor time, and still halves what the link carries.
Cells of varying length get plain LZ4.

## When yielding is in vain
If misses cost more than there is to give, a copy that yields never ends them. Letting it always have as much as they take would make a billing run that just fits fall behind for good.
So it yields for ten seconds, and takes its half for the next ten only if events have not gained. With five seconds, that began while the compiler was still at work, and delayed the recovery.

A move under a backlog took 157 s on half-idle machines, since a full loop let the copy have only its deadline's pace. It now goes at up to 48 MB/s while a core is idle and workers answer each other's misses.
Only a unit test shows that.

## Orders that overtake each other
Each order began the working set's copy afresh, and a range that came home was sent back the briefs that had just left it. That took 28% of the source's engine thread.
A range now goes on where its earlier epoch on that worker stopped, and later owners leave out the keys that they never changed.

With `--cases orders --meters 120000 --history 700 --aged-days 0 --rate 14000`, one run each:

| worst second's p99, ms | no rescale | five orders that grow | five that shrink |
| --- | ---: | ---: | ---: |
| before | 247 | 2,681 | 1,626 |
| after | 92 | 2,376 | 440 |

The controls differ, so part of the gain may be the machine's. The grow is the first move of both JVMs, and its profile has no one cause left. It is still a miss.

## A worker that comes back
It used to check all its old files before it read any, and sent its misses to the store meanwhile. Every block has a checksum, so reads now try such a file at once.

Once any worker was overloaded, every plan evened out the whole fleet by the last seconds' load. In a recovery that load is mostly backlog, and one worker's return moved 41% of all keys where it had held 5%.
A return now moves only the keys on that disk. No plan levels while state is moving, or to make up for a failure. We considered gathering workers that return together, but that
would keep their ranges on the store for longer, and plans that move only their own keys do not get in each other's way.

We froze one of two workers for 4 s under bills, with a slow store, on four crowded cores. It was fenced and came back, that plan moved 33% of the keys where its failover had moved 31%, and every answer was right.
The longest wait was 8.4 s. We have no such run of the older build, and none with many workers behind.

## Not built
- **A guard against needless rescues after a cold start.** In that run, and in one like it, the first backlog still caused a plan that moved 10 to 19% of the keys of an even load.
- **Reading from a fenced worker that is still alive.** It gets its ranges back when it has joined again, which serves most of that purpose.
- **A warm path for publishing.** A job of seven stages, with three workers and a broker on four cores, had a worst second of 0.8 s at 2,000 events/s and 2.5 s at 3,000.
  In its first 0.8 s the new owner linked 136 lambdas and similar classes, and about half of what it compiled was Kafka's client and our adapter. A spare may not publish, so warming that takes a broker of its own in the drill.
