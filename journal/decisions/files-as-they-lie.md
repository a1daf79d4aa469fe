# Files as they lie

## The problem
A worker that sent files spent up to 0.6 of a core on it, on as many as sixteen threads. Over half of that compressed the pieces.
A plain copy over loopback takes 0.45 ns a byte. Every byte also passed through the page cache at both ends, where it could push out blocks that events read.

## What a byte costs
These are ns of processor time for each byte of a file. The first two rows are from one run each of `bench moves`, at 80 MB/s on a busy host.
The last is a regression over 22 two-core machines: their busy time outside the worker's process, against the bytes that they sent and received in each 5 s.

| | sender | receiver |
| --- | ---: | ---: |
| the worker's own threads, compressed, as before | 4.1 | 2.2 |
| the same, as they lie | 2.3 | 1.4 |
| what the machines' tunnels add for each byte on the wire | 3 to 6 | 2.4 to 5 |

Compression halves the bytes on the wire. So sending files as they lie saves the sender 1.8 ns and the receiver 0.8 on a plain network. Through those tunnels it costs each about 1 more.

Of the sender's 2.3 ns, 0.8 is the kernel's TCP, 0.5 reads the file, 0.3 encodes the message, and 0.2 copies it for the socket. The rest is threads that wake each other.
`sendfile` would save about 1 ns, or a twentieth of a core at a true share's pace. It needs a second kind of message, and does not work with TLS, so we did not build it.

## When to compress
| option | |
| --- | --- |
| Always | Best through a tunnel. Elsewhere it wastes up to a tenth of a core |
| Only on a narrow link | Our first version. It would have been the slower one on the only separate machines that we have measured |
| A setting | Few operators know what a byte costs them |
| **On a narrow link, or where the rest of the machine works harder as the copy runs** (`WireCost`) | Chosen. Either end may ask for it |

`WireCost` takes about ten seconds of a process's first move to decide. Other busy processes can mislead it, and a wrong answer costs about 1 ns a byte. Only a unit test shows it at work.
The benchmark's agent spends its 4 ns inside the process, so there files always go as they lie, which at that price costs the same.

Briefs and answers to misses are still always compressed, on other threads than the engine's.

## The page cache
| option | |
| --- | --- |
| `O_DIRECT` | Pieces are not aligned |
| `RWF_DONTCACHE` | It needs Linux 6.14 or later, and a file system that supports it |
| Always drop what was copied | A new worker with free memory would begin with an empty cache |
| **Drop it behind the copy, for large runs, while under a tenth of memory is free** (`PageCacheEvictor`) | Chosen |

On the sender this also drops blocks that were hot, and that a miss may still ask for. Each costs one more read, and they are about to be of no use there anyway.
A test shows that the pages go. **We have not shown what that gains,** since the benchmark has no real limit on memory.

## Threads
Pieces between workers have their own pool, of two threads on two cores. They no longer share one with flushes.

The engine's thread still stands in the run queue for a fifth to a half as long as it runs. We tried other ways to schedule the threads, in one run under bills with no ballast.
The way changed every half second, so each has about 21 s of workers' time, and the host's noise is the same for all.

| | the engine's wait for each second that it ran, ms | the same for the threads of Kafka and the network |
| --- | ---: | ---: |
| as it is | 228 | 924 |
| readers, first-tier compiler and refinement at niceness 5 | 211 | 870 |
| Kafka's and the network's threads too | 224 | 1,345 |
| background threads as `SCHED_IDLE` | 208 | 843 |
| readers and background threads as `SCHED_BATCH` | 260 | 1,045 |
| the same threads kept to one core | 257 | 977 |
| a short slice for the engine | 258 | 850 |
| the engine at niceness -10, which needs a privilege | 145 | 1,632 |

Nothing that a process may do without privileges gained a tenth, so we changed no priority.
One full worker on a separate machine, with only 3 s for each way, differed in one row. Keeping readers and background threads to one core cut its engine's wait from 345 to 239 ms a second,
but the engine ran no longer, and the readers waited three times as long. That deserves a longer trial.

## Wrong guesses
- **That asking for free memory is cheap.** In a container the JDK reads three files of the control group for it. Asked for each piece, that took 1 ns a byte, as much as the read and the encoding together.
- **That a narrow link shows a queue in most windows.** With slow answers it did in under a fifth. Any queue under 64 MiB/s now counts.
