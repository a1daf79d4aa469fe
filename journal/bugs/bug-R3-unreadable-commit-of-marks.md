# R3. A round of marks can make a commit that no controller can read

**Fixed.** Rank 3, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested restores, imports, S3 and jobs with many partitions.
On real processes at `6bfbb9f`, with 1,850 partitions in each of two stages, one worker wrote commits of 68.7 MB, which Kafka took since they compress to 10 MB. After a restart all ranges stayed down, because the controller could not unpack one. Reading has since been rewritten, and that run has not been repeated; the commit is as large as it was.

## Cause
`Marks` asks only whether the draft has any room, and `CommitDraft.addToEveryPartition` then adds without a bound. Nothing enforces `Log.MAX_APPEND_BYTES`, which is 16 MiB, and is passed at about 920 partitions.

## Fix
A commit now has at most 256 KiB of marks for each topic between stages, and a larger round is spread over several. [R2](bug-R2-marks-grow-with-the-square.md) has the cost.
A commit that an earlier build has written stays as large as it was.

## Test
`BetweenStagesTest.aRoundOfMarksFitsInACommit`, in the simulator. Without the fix, a worker with 960 partitions appends 18 MB.
