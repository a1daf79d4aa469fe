# Large keys

40,000 timers with keys of 10 kB exhausted a heap of 512 MB. A limit on keys would have refused jobs that run today, so the structures are bounded instead.
Heap dumps of one such worker showed where keys were held. Each figure is from one run on real processes.

| what held them | before | change |
| --- | --- | --- |
| The first 64 timers of each key group | 237 MB when the heap ran out, at 27,511 timers of 10 kB in 16 ranges | 8 kB for each key group, so 8 MB there |
| The root of an SST file, which listed a whole key for each megabyte | 26 MB for 3,000 keys of 200 kB, and growing with the data | It lists separators, as RocksDB does |
| The first and last name of each state, in the same roots | 128 MB for 3,000 timers of 200 kB | Short bounds that are slightly wider |
| Each range's commit buffer, which kept its largest size | 48 MB in 16 ranges | It is dropped after a commit that large groups have filled |

The first two changes brought both timer jobs through a kill, with each timer fired once. The live arrays were 165 MB with keys of 10 kB, and 298 MB before the kill and 263 MB after it with keys of 200 kB.
The last two changes were found in those dumps, and lowered them to 179 MB and 119 MB. The keys were mostly one repeated byte, so they compressed well on disk.
It had been reported that 3,000 keys of 200 kB exhaust the heap of `f82a90be` with no timers. That did not happen in the one run just before these changes, so their effect on it is not shown.

**Not one timer for each key group.** That is the simplest bound in bytes, but with keys of 200 kB it is 400 MB in 16 ranges, since the horizon is a name too. So a large timer is read once to learn its time, and again when it is next.
Its horizon is then only a prefix, which may sort before timers that have fired. Each long timer therefore loses its cell at once, and not with its row.

**No new format.** Readers already took an index entry as a bound. Keys and names of up to 128 bytes are written as before, and their timers behave as before.

**Loads that are bounded in bytes.** A new owner asks for the first timers of all its key groups together. With 1,500 timers of 700 kB in 16 ranges, that exhausted 512 MB after a kill, and again after a restart.

| option | a range's first loads | why it won or lost |
| --- | --- | --- |
| Four loads at once, and more only once four have ended without a large key | two round trips | It was built first, and all 1,500 fired. But a range whose first four key groups began with small keys still asked for the other sixty at once. |
| Always four at once | 16 round trips | Every job with timers would pay for that in each move, and most when it reads the store. Not built. |
| **The query says how long a name it will take** | one round trip, and under 1 MB | It needs no guess about keys that nobody has seen. |

The reader of SST files and the old owner both end their answer at the first 8 kB of a longer name (`LongNames`). That prefix tells the timer's time, and the whole name is loaded only when it is the next of its range.
An older build ignores the limit, and its larger answer is still right.

**Shared prefixes.** Timers of one instant whose keys share a long prefix have no short separator. They filled the roots, which is [KB5](../bugs/bug-KB5-timers-with-a-long-shared-prefix-exhaust-the-heap.md).
