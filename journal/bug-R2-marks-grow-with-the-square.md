# R2. Marks alone keep a worker with many partitions from doing its work

**Open.** Rank 3, outage. A job of several stages with event time all but stops if one worker has some hundreds of partitions in each, and `status` blames the brokers. Keep to about 100 partitions of a stage for each worker.

## How it showed
On real processes, two stages of 1,000 partitions on one worker gave none of 80,000 results in 160 s. `nexmark` on 320 partitions and one worker read 12,000 of 100,000 events in a minute; on 100 partitions it had read all within 30 s.

## Cause
A round of marks has 20 bytes for each of the worker's sending ranges and each partition of the next stage, and is repeated every 750 ms even if nothing has changed. `Marks` bounds batches and not bytes, so a round fills the commit and the publisher's backlog.

## Fix
Nothing has been tried yet. Send one mark for a run of neighbouring partitions, with their lowest watermark, and give marks a fixed share of a commit's bytes.

## Test
`BetweenStagesTest.anIdleWorkerWithManyPartitionsWritesLittle`, in the simulator, is expected to fail. With 320 partitions and no input, the worker writes over 1 MiB a second to its journal. It shows the cause and not the stall, since the simulator does not charge for processor time.
