# G10. A worker missed a fence that lay at the offset of a lost commit

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by the developer who was fixing E6.
It was found by reading, while fixing [E6](bug-E6-lost-commits-results-arrive-late.md), and then staged in the simulator. A worker was paused and cut off from the controllers, and its journal lost its last commit.
A spare took its range. When the worker woke, it went on committing beside that spare, and both published the same dead letter.

## Cause
A commit counts if it lands at the offset after the last one, since no fence can then lie between them. The journal had lost one record and taken one fence, so the next commit landed just there.

## Fix
If a commit is acknowledged more than three failure timeouts after the one before it was sent, plus three times what a commit usually takes, the worker reads that one back before the new one counts. If it finds the fence there, it stops. If it finds anything else, it is blocked, as when a commit lands too low.

It costs one read of the journal after a pause or an outage. A first version did not allow for slow commits, and read after each of them, with which `SlowKafkaTest` never caught up. It takes for granted that a partition cannot lose its leader, get another that lacks its tail, and take a fence within that time.
Kafka needs 9 s by default just to miss a broker. A place that a stranger has trimmed shows nothing, and the commit then counts as before.

## Test
`LostTailsTest.aFenceThatTakesTheOffsetOfALostCommitStopsTheWorkerAllTheSame` had the dead letter twice without the fix. [The model](../../verify/model/tails.pml) fails without `findOwnLastCommit`.

## Attacked
Three ways round it were found and closed: a commit that is held up after it was sent ([G20](bug-G20-held-commit-lands-behind-the-fence.md)), a fence that has been trimmed ([G21](bug-G21-trimmed-fence-in-the-place-of-a-lost-commit.md)),
and the control log, which had no such check ([G24](bug-G24-claim-in-the-place-of-a-lost-record.md)). No sound journal was taken for lost on real processes, through freezes of up to 40 s and restarts of one broker or of three in turn.
