# Reading a whole history

## The problem
A bill reads 3,360 entries, 67 KB with the plain job. On two slow cores that took about 1 ms, and 750 bills a second left a worker 13 s behind.

A profile showed that the time follows the memory that is allocated: 894 KB a bill. What cannot be avoided is to read and checksum 67 KB (about 20 µs here), and to have the job's codec make 3,360 values,
which the job then visits (about 50 µs). So we put the floor at 0.07 ms.

## What each change gained
One thread read histories from three files through the cache, with the plain job's codec and a worker's JVM options. Times are µs a bill, the best of 60 rounds. The machine's speed varied by a quarter, so each row is beside the one above it, run at the same moment.

| | read the files | `entries()` | KB allocated |
| --- | --- | --- | --- |
| before | 246 | 213 | 894 |
| the JIT inlines `java.nio.Buffer`, and so drops the codec's `ByteBuffer` (not run side by side) | 260 | 172 | 732 |
| a lookup cuts pages as it reads and passes like cells by their stride; a page is decoded in one loop | 260 → 92 | 172 → 134 | 408 |
| `NumberedEntries` keeps keys as numbers | 102 → 98 | 145 → 92 | 400 |

With taking the pages in and the job's own loop, a bill went from 497 to 236 µs, of which 138 are on the engine's thread. That misses the aim of 150.
In a real worker, which also parks the call, a profile gives about 0.3 ms, without the collector.

    ./tidewater bench moves-small --cases bills --steps control --meters 24000 --rate 6000 --bills 250 --worker-heap 1g --warm-up 25s --control 25s

With the plain job that is 750 bills a second for each worker, on one core. It added 32 ms to p99, in one run.

## What failed, or was left
- We thought that the JVM's usual limits on inlining, or its usual traps, would remove the buffer. Neither did alone.
- A tight loop over ordinary entries gained less than we expected. A key's last byte is written and all eight are then read, which stalls the processor. `NumberedEntries` changes the number itself.
- A list that decodes on demand would have to keep each value anyway, since a job may change one and put it back.
- The 67 KB are still copied three times: by the kernel, out of the JDK's direct buffer, and into pages.
- A bill still holds up the later events of its range while it runs, because a commit covers a prefix of the input. Its read does not: later calls run meanwhile.
