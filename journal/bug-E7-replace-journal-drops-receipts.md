# E7. After `replace-journal`, an output's loss of earlier results goes unseen

**Open.** Rank 2, lost data. If an output loses its last results from before a `replace-journal`, and the job has not written to that partition since, the job calls itself healthy. Keep outputs on three replicas with unclean elections off, and compare their ends yourself if Kafka loses data again soon after that command.

## How it showed
It was noted in an attack on [K27](bug-K27-lost-output-tail.md), and then staged in the simulator. The journal was lost and replaced, and then the output lost its last result. It had the counts 1 and 3, and `status` named no problem.

## Cause
A term's receipts reach the control log only through `TailCheck.handOver`, from its journal. `replace-journal` ends terms without that.

## Fix
Nothing has been tried yet. Once the old terms have ended, have the leader make a receipt for the end of each output partition, as `LostTails.watchWhatIsLeft` does after a loss.

## Test
`LostTailsTest.anOutputsLossIsFoundAfterTheJournalWasReplaced` is expected to fail.
