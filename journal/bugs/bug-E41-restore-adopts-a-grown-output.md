# E41. A job from a savepoint adopted a grown output unasked

**Fixed.** Rank 2, wrong answer.

## How it showed
Suspected by a tester who was reading the fix of [K21](bug-K21-grown-output.md), and staged in the simulator. An output went from one partition to four after a savepoint.
The new job spread its keys over all four at once, and was healthy. A reader that was behind could see a key's new results before its old ones.

## Cause
A savepoint did not keep the sizes of its job's outputs, so a restore took Kafka's.

## Fix
The manifest now has those sizes. If an output has more partitions at a restore and has ever had a record, the job starts with the saved number and the growth already noted.
So it waits, and `status` names `resume-output --adopt-partitions`. An empty output, as on a new Kafka, may have any number.

It costs a field in the manifest, which older builds skip. Their savepoints lack it, and are restored as before. So is a job whose output was created again with fewer partitions.

## Test
`RestoreIntoAGrownOutputTest.theNewJobWaitsUntilThePartitionsAreAdopted` fails without the fix. It was not run on real processes.

## Attacked
A new tester, on real processes, saw a restored job wait, also across a kill, and go on after consent. A savepoint that had been exported and imported did not wait, which is [TF7](bug-TF7-import-adopts-a-grown-output.md).
