# What a first touch brings

## The question
When a new owner first sees a key, should it fetch all of it, as Meces and Rocksteady do, or only the pages asked for? And
is it worth streaming the old owner's working set ahead of the runs, when misses would fetch it anyway?

## The trial
Both alternatives are switches in commit `b954401` (`-Dexperiment.wholeKey=true`, `-Dexperiment.noWorkingSet=true`).

`bench everyday --meters 60000 --traffic zipf:0.8`, shortened, at 75,000 events/s, with a quarter hour beginning one second into
the growth. Separate machines: eight 2-core workers capped at 1 Gbit/s, three brokers with three replicas, an S3 server. Three
such clusters each ran each variant once, in rotation, since shared machines differ by up to twofold. Every answer was right.

| added p99, ms | grow | shrink | no rescale | grow took, s |
| --- | --- | --- | --- | --- |
| pages, and the working set | 149, 189, 286 | 8, 11, 49 | 0, 3, 19 | 8 to 10 |
| pages, no working set | 305, 518, 967 | 34, 55, 303 | 2, 38, 623 | 9 to 11 |
| whole keys | 9,254, 9,924, 27,444 | 1,422, 1,768, 2,174 | see below | 18 to 44 |

Two of the whole-key runs had a bad steady minute (p99 of 144 and 1,052 ms) before any key had moved, so their figures for no
rescale are negative; the third was 142. The machines were noisy, as the 623 also shows.

**Whole keys lose by a factor of fifty.** A meter is 47 KB, and in the first seconds nearly every event is a first touch, so
the demand is several times the link whatever the pacer does. **The working set helps**, though by less than the noise of the
worst run: all three runs with it beat all three without. We keep both.

## Sending too much with a page
We first sent up to 1 KB of a key's "lately used" pages with every answer, as nearly free. But with memory to spare nothing
is ever marked unused, so these were the key's oldest history; they went with each of four misses; and each answer was a whole
cached page for one slot. On 200 Mbit/s links that alone filled the link. Now an answer is cut to its query, and the extras go
only with a key's first miss, and are what its last event touched. See [pacing.md](pacing.md) for the runs.
