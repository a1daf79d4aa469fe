# R3. A round of marks can make a commit that no controller can read

**Open.** Rank 3, outage. With over about 1,800 partitions in each of two stages on one worker, that worker writes a commit that no controller may be able to read, and its ranges then never fail over. Keep to about 100 partitions of a stage for each worker.

## How it showed
On real processes at `6bfbb9f`, with 1,850 partitions in each of two stages, one worker wrote commits of 68.7 MB, which Kafka took since they compress to 10 MB. After a restart all ranges stayed down, because the controller could not unpack one. Reading has since been rewritten, and that run has not been repeated; the commit is as large as it was.

## Cause
`Marks` asks only whether the draft has any room, and `CommitDraft.addToEveryPartition` then adds without a bound. Nothing enforces `Log.MAX_APPEND_BYTES`, which is 16 MiB, and is passed at about 920 partitions.

## Fix
Nothing has been tried yet. Spread a round over commits, and have `Committer.seal` fail before it appends what cannot be read back.

## Test
`BetweenStagesTest.aRoundOfMarksFitsInACommit`, in the simulator, is expected to fail. With 960 partitions, the worker appends 18 MB.
