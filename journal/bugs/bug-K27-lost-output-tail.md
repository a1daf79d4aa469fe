# K27. An output that lost its tail lost results in silence

**Fixed.** Rank 2, lost data.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
On real processes, the broker came back without the last 200 results while the worker was idle. The job was healthy, also after that worker had restarted, and the output had 400 of 600 results.

## Cause
Only a publisher's next batch under the same producer id could show the loss.

## Fix
The records cannot be brought back, but the loss is now seen. A publisher keeps a `Receipt` for each partition and leader epoch, and `ReceiptWatch` holds the partition to it whenever the epoch changes or the log gets shorter.
Commits carry the receipts, and the end of a term moves them to the control log, where the leader watches them. A loss is logged, and `status` names it until an operator runs `accept-loss`.

The answer to a write has no leader epoch, and the client's may be out of date. So an epoch that ends early is not enough, and the header of the batch at that offset decides.

Each commit grows by about 65 bytes for each partition that has acknowledged a batch since the last, and a restatement by as much for each that the term has written. The control log keeps one receipt for each output partition,
and one for each loss. Every worker and the leader ask for the outputs' ends every few seconds.

It does not cover a topic that was deleted and created again, or a loss whose place retention or compaction has removed before anybody looked. On a lone Kafka 3.9 broker it sees a loss only while the log is shorter ([K51](bug-K51-kafka-3-9-and-lost-disks.md)).

## Test
`LostTailsTest.anOutputThatLosesItsTailIsReported`, in the simulator, found a healthy job with the counts 1 and 3 without the fix. Its neighbours cover power cuts, ended terms, and clean elections with retention and compaction.
`TruncationIT.aReceiptShowsALostTailButNoCleanRestart` asks a real broker.
The first reproduction, run again, named the loss before and after the worker's restart.

## Attacked
A second, deeper loss was missed, which is fixed ([G8](bug-G8-second-loss-of-an-output.md)). The simulator's operator accepted every loss that was reported, true or not. `FalseAlarms` now fails a run on a false one, and found none.
The control log's receipts stay at about one for each partition, however many terms end.

`replace-journal` ended terms without logging their receipts, which is fixed ([E7](bug-E7-replace-journal-drops-receipts.md)).
