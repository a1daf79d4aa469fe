# A new owner's first seconds

## The problem
On 2-core machines a plain grow added 0.8 to 1.5 s to p99, for six seconds, and 0.9 s even if the job allowed a warm-up.

## The roofline
A new owner takes about 100,000 keys and 10,000 events/s, and each byte costs it 16 ns. The costs of events and misses are from profiles, and the rest is calculated.

| work | cost | in all |
| --- | --- | --- |
| events whose keys are cached | 12 to 30 µs each | 0.1 to 0.3 of the engine's thread |
| events whose keys come by a miss | 77 µs each, on those machines | 0.8 of that thread, until most keys have come |
| the whole working set, at 1.8 KB a key | 29 µs a key | 2.9 core-seconds |
| only what each key's next calls need, at about 330 bytes | 5 µs a key | 0.5 core-seconds |

So the floor is about two seconds with one core fairly full, if all code is compiled and keys come in bulk before their events do.

## What we changed
**Spares warm up the real job's codecs.** Since [V2](../bugs/bug-V2-warm-up-shares-objects.md) a warm-up has had its own copy of the job's classes, so the real Jackson always started cold.
In the first second the first-tier compiler alone took 268 ms, and the worker did under half of its events. Sharing the classes again would bring V2 back, and running functions unasked would bring back K41.
But a codec promises to keep no state that changes its results, and to bear several threads. So a spare runs the real codecs, and loads the job's other classes without initializing them.
That compiler then took 64 ms.

The codecs run on a thread of their own, since one that blocked the loop would end the spare. A hand-written codec of an output is left alone unless the job allows a warm-up, because
its `decode` may never have been run. One risk remains: a sample can hold a record that the job never decoded, such as a misplaced one.

**A key comes in two parts.** A first touch and the working set's first pass bring a *brief*: the values, and three cells at each place where the key is at work. A second pass brings the read-ahead.
Without that pass, every key would prefetch three pages as its range landed, at several times the price. An owner that moved on before it had all briefs says so, and the owners before it are asked too.

**Briefs never yield.** We first let them yield like files, to lower the peak. That was wrong, as [an earlier round](pacing.md#a-reserve-of-processor-time) had found too. On separate machines they crawled for 12 s, nearly every key came by a miss,
and the worst second was 1.4 s. A floor alone left them at 1 to 4 MB/s here, most likely because a file's piece slipped in between two of theirs. Nothing lesser is now asked for while one is in flight.

**The bulk lane has its own network thread, and quiet sockets to brokers get a small request.** Each has a test, and neither has a figure. TCP's own keep-alive would not pass a proxy.

## Figures
    ./tidewater bench moves-small --cases public --steps grow --workers 1 --peak 2 --partitions 4 --meters 100000 --history 700 --aged-days 0 --rate 16000 --link 0 --worker-heap 1500m

This ran the plain job, on one core a worker. Each row is one run, with the changes of those above it. The machine was shared, so only the first step is larger than the noise.

| | worst second's p99, ms | time withheld by the hypervisor | |
| --- | --- | --- | --- |
| before | 987 | 20% | with `--warm-up 1` for workers, and a build on the same cores |
| [the new steering](steering-a-copy.md), and warm codecs | 283 | 16% | 214 over the steady p99; this and later rows have the default warm-up |
| briefs | 242 | 34% | the source's time for sending first touches fell from 98 to 45 ms a second |
| a floor for briefs, and the bulk lane's thread | 704 | not reported | at a load of 130, and stopped before its answers were checked |
| nothing lesser between briefs; also cheaper misses | 362 | 17% | with tests on the same cores; first touches ended after 2.5 s instead of 4 |

## Not built
- **Flipping a new owner's ranges one after another.** It would divide the misses of the first second by the number of ranges, for a second state machine in the controller. With briefs, misses should end in about two seconds,
  so we wanted to see those on real machines first.
- **A warm path for publishing.** A spare writes to no output, so that code and the job's functions still start cold. About 270 methods were compiled in the first two seconds.
