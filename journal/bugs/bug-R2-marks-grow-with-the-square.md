# R2. Marks alone keep a worker with many partitions from doing its work

**Fixed.** Rank 3, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested restores, imports, S3 and jobs with many partitions.
On real processes, two stages of 1,000 partitions on one worker gave none of 80,000 results in 160 s. `nexmark` on 320 partitions and one worker read 12,000 of 100,000 events in a minute; on 100 partitions it had read all within 30 s.

## Cause
A round of marks has 20 bytes for each of the worker's sending ranges and each partition of the next stage, and is repeated every 750 ms even if nothing has changed. `Marks` bounds batches and not bytes, so a round fills the commit and the publisher's backlog.

## Fix
A round of over 256 KiB now goes to a few partitions at a time, one part to a commit, and at no more than 800 KB a second for each topic between stages. That also bounds what the readers must apply.
Smaller rounds, which is up to about 110 partitions of each stage on a worker, are sent as before. No format has changed.

It costs time. A round still grows with the square, so with 320 partitions of each stage on one worker a later stage's watermark follows every 3 s or so, and with 1,000 every 30 s. More workers shorten that.
One mark for a run of partitions would be smaller, but an older worker could not read it in mid-upgrade.

## Test
`BetweenStagesTest.anIdleWorkerWithManyPartitionsWritesLittle` fails without the fix, and `aRoundOfMarksThatIsSpreadOverCommitsReachesEveryPartition` shows that no partition is left out.
Both are in the simulator, which does not charge for processor time.
On real processes, two stages of 1,000 partitions on one worker now gave all 80,000 results, through a kill.

## Attacked
A build was made to send every round one partition to a commit, however small. It passed 60 seeds each of the simulator's `ALARMS`, `STOPPED_ALARMS` and `SAVED_ALARMS`.
