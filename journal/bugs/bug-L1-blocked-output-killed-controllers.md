# L1. One blocked output record, a few minutes and a failover killed every controller

**Fixed.** Rank 1, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested commits, outputs, inputs and the Kafka client.
One dead letter of the metering job was refused, while its other outputs flowed on for 5.4 million readings. The remedy that `status` advised fenced the worker. Each controller that then took
the lead ended with `OutOfMemoryError`. Meanwhile the journal was never trimmed. F1 is another report of the same bug, with an offline partition and a killed worker.

## Cause
A commit says only up to which commit all outputs are published, and the recovery point waits for that. So one stuck record made every later commit look unpublished.
`TermCloser` kept them all in memory, with their sections, until it reached the fence. The worker also kept a few measurements for each such commit.

## Fix
- **The controller holds a bounded amount.** `Finisher` keeps only outputs, at most 8 times `commit-bytes` for one term and 64 MiB for all, besides one commit each. If there are more, it reads the
  journal a second time and publishes as it reads. This is what gets a job out that an earlier version left stuck. It first tells the publisher where each partition's records end.
  Otherwise a doubt would cover only the records in memory, and skipping them would repeat the rest.
- **The recovery point passes a stuck record.** Once the journal is 16 times `commit-bytes` past that point, a commit carries the unpublished batches again and becomes the recovery point.
  So the journal is trimmed and a failover stays quick, however long the block lasts.
- The worker waits for at most 1,024 commits to measure them.

Stopping the worker once its journal was far past the recovery point would have been simpler. But then one dead letter would stop all of its ranges within minutes.

It cost no change of format, and an earlier controller reads a carrying commit correctly. While an output is blocked, the journal takes up to an eighth more bytes. A failover that does not fit
in memory reads the journal twice, and may then come upon its blocked partitions one after another.

It does not change that a worker stops once it has four commits' worth of unpublished outputs, or that a failover waits for the blocked partition.

## Test
`FinisherTest` finishes a journal as an earlier version left it. Without the limit it held 3 MB where 23 KB are allowed. `StuckOutputTest` keeps a dead letter waiting for five simulated minutes.
Without carrying, the journal had 7,655 records where 1,500 are allowed. The simulator's small commits bring about both paths, and it catches `finish-only-the-outputs-that-fit`.

When the first reproduction was run again, the journal had 138 records of 5,058, the controller lived, and the job went on after the remedy. A job that an earlier build has left stuck gets out
once all its nodes have been stopped and started with this build, since the two builds do not talk to each other.

## Attacked
The earlier build ran 3.6 million readings past a refused dead letter, and its controller, with a heap of 256 MiB, died of the remedy. All nodes were then started with this build and the same heap.
The failover ended after the usual 30 s, no result came again, and 1,000 more readings gave 1,000 results.

In the simulator, all workers lost power 0 to 5,000 ms after a commit that carried, with and without a move whose releases were waiting, and the controllers lost power while they finished. Nothing was lost or repeated.
`StuckOutputTest.aCrashAfterACommitThatCarriesOutputsAgainLosesAndRepeatsNothing` keeps two of the five cases. A resumption after a carry was only read.

The bound on memory did not hold for many terms that had each carried a backlog. That is [O2](bug-O2-many-carried-backlogs.md), which is fixed.
