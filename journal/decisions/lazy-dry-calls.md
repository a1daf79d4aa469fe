# Dry calls are put off until the watermark is used

## The problem
[A2](../bugs/bug-A2-rejected-record-moves-watermark.md)'s fix had every range of a partition run the function on each record that would raise the watermark. In a stage with event time and dead letters that is nearly
every record, so more workers hardly helped.

The trial sends 3,000 records, 2 ms apart in event time, to one partition. The function sleeps for 5 ms before it uses state. Each figure is records a second, from one run on real processes with four cores.

| | one worker | three workers |
| --- | --- | --- |
| a dry call for each record, at `f82a90be` | 83 | 122 |
| lazy dry calls | 144 | 322 |
| no dead letters, and so no dry calls | 159 | 356 |

## The options
- **Delete the dry call.** That is the last row. But a job that checks times in a filter would have rejected records move its watermark again.
- **Judge the highest candidate when the watermark is used.** The watermark is a maximum, so one accepted record makes all lower ones irrelevant. This won: the answers are the same, and it gets within 10% of the last row.

## How it works
`Watermark` is a chain of candidates with a lower and an upper bound. Most questions are answered by the bounds: an event above the upper bound is not late, and a timer above it is not due.
`LazyWatermarkTest` asks random questions of 2,000 random logs, with and without a limit on the step, and holds every answer to the eager rule.

- A chain ends after 64 candidates. Otherwise a batch of rejected records would all be judged by one question, outside the 100 ms that a batch's times may take.
- A real call that succeeds stands for its record's dry call. A range that has its partition to itself and keeps up makes none.
- A step is counted from the exact watermark, so the chain is settled when a record may be more than a step ahead. That is about once for each step of event time.
- A function that asks for an unsettled watermark is unwound and run again. A dry call in the middle of it would have been simpler, but would break a function that keeps a scratch buffer in a field.

## What it did to hangs
The first guess was that laziness could only help [Y20](../bugs/bug-Y20-a-hang-restarts-every-worker-of-a-partition.md). By reading, it would have made three things worse, and each has its own answer.

| what would have happened | the answer |
| --- | --- |
| The owner hangs in its real call, and after a skip hangs again in the dry one. | A candidate's real call counts as the reading of its time, until it uses its context. |
| A range passes the record unharmed, is taken to have used its time, and so keeps the inquiry open for good. | It remembers which times it has used, for the last million offsets of its epoch. |
| A blocked range has the record in its queue, and cannot answer the inquiry. | It reads its queue again, and stops before the record. |

A range that has passed the record and then moved has lost that memory. The ranges behind it then wait for an upgrade, a retry or a skip with `--force`, as `status` says.
