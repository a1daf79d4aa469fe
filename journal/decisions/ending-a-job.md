# A job that ends

## The problem
In an outside test of 9d552cb60, a second job redid a month's invoices with a mended price. It had no end, so it ran until somebody stopped it, and its last window closed only if later records came.

## The options
Only the last of each table was built. The others were judged by reading, and have no numbers.

| what a time means | against |
| --- | --- |
| Stop at the first record with that Kafka timestamp, and close every window | It loses the month's last events, which arrive out of order. It is wrong altogether if times are in the payload. Windows that reach past the end would give partial results that look final. |
| Stop when the watermark has passed the time | A quiet partition never gets there. Corrections that came days later are lost. |
| **Read to the end that the topic had at the start, and pass over later events** | It reads what it does not need. Offsets can limit that. |

| how the engine learns of the end | against |
| --- | --- |
| A case in each part that asks Kafka for an end | Joins, ticks, tables, lags and the check for growth all do, and each case would be a new way to give a wrong answer. |
| **A `Log` in which the topics end there** (`BoundedLog`) | A topic that grows later is hidden, which is right only because the ends are fixed first. |

| how it knows that it is done | against |
| --- | --- |
| A savepoint that stops the job | It copies all state, and waits for no timer. |
| A last record through every stage | Each range would have to keep who has sent one, through splits, merges and failovers. |
| **The leader asks stage after stage** | It starts over after each move. Only the result is logged. |

**The watermark is capped below the time.** Otherwise the later events that are passed over would close windows which lack them. The first plan capped only the timers, and kept the true watermark for lateness. But a held correction waits for the watermark of its arrival, and would then never be released. The price is that `allowingLateness` takes a few corrections that a live job would have set aside.

**No job can go on from such a state**, since its watermark is ahead of what its offsets justify. So it takes no savepoint.

**Timers in processing time are not awaited**, because a time to live or a timer that sets itself again would hold the end for ever. Those that are due when they are set are awaited, since operators use them to work through long lists.

## What it costs
Deduplication and monthly invoices, with 4 partitions and two workers, on a shared machine with a load of about 100 on 24 cores. Each figure is from one run, and counts from the command's start.

| seconds | 20,000 events | 2 million |
| --- | ---: | ---: |
| `up`, and then `status` until there is no lag | 25 | 70 |
| `up --until`, which also stops the nodes | 20 | 63 |

So an end costs nothing that this could measure. About 15 s of each is the start. All 402 and 40,002 invoices were right.

## How it is checked
`ending.pml` has five safeguards. `simulate --job ENDED_TWINS` ends a job of the twins, either as a backfill or as the heir of a disturbed one, among kills, moves and outages. Its answers must be those of the batch at the very moment when the end is logged. Five planted bugs show that it and `InputEndsTest` would notice. `UntilIT` has real processes.

Its first runs failed for two faults of the simulator. `LevelChecker` did not know a restored job's level, and a search by time could answer with a deleted offset.

## What is left
- The Helm chart has no Job, so Kubernetes restarts the pods.
- The state is gone at the end. To correct a live job from a backfill, emit the totals and [mend](mends.md) each key.
- No test with real processes ends a job under faults.
