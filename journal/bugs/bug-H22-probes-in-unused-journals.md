# H22. Probes of clocks stay in journal partitions that no term uses

**Fixed.** Rank 3, broken promise.

## How it showed
Found by the short chaos run among the tests.
`ChaosIT` failed P7 with the shop job, on `5a70842a`. A partition that no term had ever used kept 12 records.

## Cause
The fix of [H20](bug-H20-worker-and-journal-share-a-wrong-time.md) has every such term append a probe to one journal partition of each broker. The collector trimmed a partition only as far as its terms had got.

## Fix
Every 45 s the leader reads the partitions that no term has used, and logs how far they hold nothing but probes (`UnusedJournals`). The collector then trims them.
The offset is logged since `--recover-job` would take any other trim for a term that it cannot see. That costs a new event in the control log, which earlier controllers cannot read.

The first scan stopped at a fence, so the probes behind a partition's last fence stayed. Trimming the fence too is unsafe. If the journal has lost one commit, the fence lies in its place,
and a term that wakes and finds that offset trimmed goes on ([G10](bug-G10-fence-in-the-place-of-a-lost-commit.md)). So the leader appends a copy of the fence, and the next scan frees all that lies before the copy.

## Test
`TimeUnderFaultsTest.theProbesOfClocksAreTrimmedFromJournalPartitionsThatNoTermHasUsed` fails without the fix. So does `soAreThoseBehindTheFenceOfAPartitionsLastTerm`.

## Attacked
Somebody who did not write the fix has only read its first form, and ran nothing against it.

**No way was found for the trim to delete what counts, or to fail a worker.** The scan stops at the first commit or fence. Its result is dropped if a term has the partition, is being given it, or has ended there meanwhile.
A later term starts at an end that no deposed broker can give, and so behind the trim. The trim waits for the control log, and still spares every span that a checkpoint needs.

**It could make `--recover-job` refuse a job that it used to recover.** The trim does not wait for the store's copy of the control state to have the new offset. If the control log is lost between the two,
the recovery says that the partition "has been trimmed past all that the copy of its control log knows of", although no range has moved, and only a savepoint helps. No answer is wrong.
That time is usually a few seconds at most, after a worker's start or its hourly probe. It lasts for as long as the store is down or a savepoint is under way, since no copy is made then.
The trim after a term's end has the same gap. `KafkaLossesTest.aRecoveryIsNotRefusedForATrimThatTheCopyCouldNotHearOf` shows this.

Commit `20b7c2b5` mended it, by trimming only to the offset in the last copy that was uploaded, and was taken out again. It changes the timing of every simulation, and the planted bug `age-evidence-by-one-clock` was then caught by none of its 2,000 seeds.
Without it that bug is first caught by seed 1070. The fix is back in, and that planted bug names a scripted test, which no change of timing can lose.
A partition with no term keeps its records while the store is down, a savepoint is under way or a range is on its way.
