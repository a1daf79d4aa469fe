# What the JVM and the scheduler take

## The problem
In [the bad seconds of a move](../runs/the-cost-of-a-miss.md), a worker's engine is never idle, but runs for only 0.5 to 0.8 of the time. The collector takes 100 to 230 ms a second, and half of that is G1's refinement.
The engine stands in the run queue for 150 to 450 ms, while a sixth of the machine is idle. The compiler takes 100 to 240 ms in a move's first five seconds.

**The limit.** A collector that cost nothing would save a tenth of a full worker's processor time. An engine that never queued would gain a quarter, and more on a sick host. Neither can make up for a miss that costs five times its floor.

## How we measured
Virtual machines of four cores each ran one worker on two cores, with 200,000 meters, and took the options in a shuffled turn:

    ./tidewater bench moves --workers 1 --peak 1 --partitions 4 --meters 200000 --rate 15000 --ballast 0 --steps control \
      --cases herd,bills,bursts,quarters --jar plain-job.jar --generator com.kestrel.metering.History --worker-jvm-option=...

A host's speed drifts by 10% between two runs. So we divided each figure by the processor time of the broker and the load in the same seconds, and fitted a factor for each machine. A run then repeats within 3%.
That is 94 runs of `00a6ff5ef` on 16 machines. The median run lost under 1% to its host, and every answer was right.

## Each option by itself
The figures are ratios to the options as they were. The engine's second is what it ran, queued and stood still.

| option | runs | the whole worker | the engine's second | collector: bills; bursts | time paused: bills; bursts | longest pause, ms |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| as they were: µs an event under bills | 7 | 43 | 26 | 2.9; 2.3 | 1.0; 0.7 | 34 |
| **no concurrent refinement** | 13 | 0.98 | 1.00 | 0.58; 0.61 | 1.10; 1.17 | 44 |
| **a young generation of 240 MB, not 80** | 10 | 0.97 | 0.96 | 0.53; 0.80 | 0.38; 0.53 | 41 |
| the compiler's usual traps | 8 | 0.95 | 0.92 | 0.88; 1.06 | 0.91; 0.98 | 36 |
| the parallel collector, 240 MB young | 12 | 0.93 | 0.93 | 0.44; 0.40 | 0.76; 0.71 | 50 |
| one thread in pauses | 8 | 1.00 | 1.01 | 1.08; 1.07 | 1.15; 1.24 | 57 |
| no compact headers | 10 | 0.99 | 1.00 | 0.98; 1.04 | 1.08; 1.06 | 52 |
| other threads as `SCHED_BATCH` | 10 | 1.00 | 0.99 | | | |
| other threads eight steps nicer | 12 | 1.00 | 1.00 | | | |
| a core for the engine alone | 4 | 1.00 | 0.94 | | | |

The parallel collector shows what G1's barriers cost, and is no choice: these runs were too short to fill its old generation, [which stops it for half a second](collector.md).

## In a job's first move
Machines of six cores then ran 1 → 2 → 1 workers with `--ballast 30`, a third each under bills, a herd and quarters. That is 76 runs of `7ed8bc4dd`, with every answer right.
The median run lost 1 to 4% to its host, and the worst 43%. Processor time is that of each move's first 15 s, as a ratio, and not divided as above.

| grow; shrink | runs | the whole worker | engine | collector | compiler | worst second, ms: median | the worst |
| --- | ---: | --- | --- | --- | --- | --- | --- |
| as they were: µs an event | 20 | 99; 83 | 31; 31 | 5.4; 6.9 | 11; 6.4 | 155; 673 | 788; 8,122 |
| **no refinement, 160 MB young** | 20 | 0.96; 0.98 | 0.97; 0.98 | 0.48; 0.44 | 0.95; 1.00 | 140; 333 | 3,510; 7,021 |
| the same with the usual traps | 19 | 1.02; 1.00 | 0.91; 0.89 | 0.45; 0.44 | 1.58; 1.45 | 166; 399 | 464; 7,057 |
| the same with one trap a method | 17 | 0.99; 0.98 | 0.95; 0.92 | 0.48; 0.49 | 1.59; 1.43 | 272; 766 | 3,328; 11,362 |

A worst second varies twofold between runs of the same options, so those columns show no sure gain or loss. The time paused fell by a third, and the longest pause was 128 ms against 121. No run had a full collection.

## Scheduling on separate machines
Here the network's tunnel takes up to 0.6 of a core, outside the worker. A script changed the policy of 24 live workers every three seconds, during moves under bills and a herd.
These are ms a second. Only 24 seconds of each policy fell on full workers, against 372 on calm ones.

| policy | full: engine runs; is queued | copies run | state comes, MB/s | Kafka's thread is queued | calm: engine is queued |
| --- | --- | ---: | ---: | ---: | ---: |
| as it is | 482; 421 | 310 | 32 | 131 | 82 |
| a core for the engine, the other for the rest | 608; 246 | 230 | 21 | 285 | 54 |
| the rest kept to one core, the engine free | 620; 242 | 236 | 26 | 256 | 61 |
| the engine ten steps less nice | 574; 322 | 308 | 31 | 265 | 50 |
| background threads as `SCHED_IDLE` | 569; 351 | 275 | 30 | 112 | 61 |
| the rest as `SCHED_BATCH` | 498; 400 | 304 | 37 | 138 | 59 |

**Keeping the other threads to one core gives a full engine a quarter more,** and slows the copies that would end its fetches. We did not build it: two workers that share two cores would crowd onto the same one, and a worker cannot tell that it has a neighbour.
`SCHED_IDLE` gives a sixth, but a process without privileges cannot undo it, so a worker that stays full would never land its files. It is the best lead here.

## Chosen
**No concurrent refinement, and a young generation of 160 MB.** Together they halve the collector's time in a move, and save the engine 5 to 7% of its second.
Refinement pays for each store into an old object, and the engine stores into the same pooled calls and tables again and again. Without it a pause scans each card once, and the larger generation makes half as many pauses.
A fixed 160 MB would fill a heap of 256 MB, so below 2 GB G1 may go down to 8% of the heap.

**Traps stay off.** They save the engine 7 to 9%, and the compiler takes all that and more in a first move.

## Wrong guesses
- That one trap a method would keep the intrinsics and throw little away. It compiled as much as the usual traps.
- That priorities inside the worker would empty the run queue. On a machine with no tunnel the engine queued for only a twentieth of its time.
- That the engine's allocations make the collector's work. Under bills it allocates 400 MB a second for 70 ms of collecting, and under bursts 260 for up to 190.
