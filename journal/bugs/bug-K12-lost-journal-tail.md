# K12. The lost tail of a dead worker's journal doubled results

**Fixed.** Rank 2, wrong answer.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
On real processes, the journal's segment lost its last commits while all was down. After the restart, 200 of 600 results had come twice, and the job was healthy.

## Cause
`TermCloser` took the journal as it found it, and asked an output for its producer state only if it had something left to publish there.

## Fix
A restating commit now has the term's next sequence for each output partition. `TailCheck` asks every partition for the fenced term's producer, while the finisher works. A sequence past the journal's is logged as a loss,
and the term does not end until an operator runs `accept-loss`. The results are then repeated, since a successor need not produce the same records in the same order, and so cannot skip them.
A gap in the commits' numbers used to kill the controller, and a lost recovery point blocked the failover for good. Both are now the same loss, and the closer goes back to the last commit that is left.

It costs a failover one search of each output partition, all at once: about seven round trips to Kafka, which is measured below. If a partition is offline, the failover waits two failure timeouts for it, or until it is back if the journal's leader changed after the last commit ([G6](bug-G6-offline-output-and-a-lost-journal-tail.md)).
A restatement grows by about 35 bytes for each output partition. The journal and the control log have new fields and events.

It does not cover these cases:
- An output that is not waited for, as after `accept-loss`, is asked later. The loss is then reported, but its results have been repeated.
- A term that an earlier build began has no sequences in its journal.
- If the loss reaches back past the last checkpoint of a range, or to one whose files were collected, the journal must be deleted and replaced with `--go-back` ([K33](bug-K33-lost-journal-and-a-stopped-worker.md)).
- A worker that lives on stays blocked on its commit, as before, until it is fenced or restarted.

## Test
`LostTailsTest.aJournalThatLosesItsTailDoublesNoResult`, in the simulator, published the count 3 twice without the fix. Its neighbours cover a forgotten producer, a lost recovery point, a live worker and offline outputs.
The first reproduction, run again, had no result twice, and `status` said that the output had 200 records of the lost commits.

## Attacked
Two attacks worked, and are fixed: [G5](bug-G5-unchecked-outputs-fill-the-control-log.md) and [G6](bug-G6-offline-output-and-a-lost-journal-tail.md).

Every simulation now fails if the control log reports a loss that Kafka has not had (`FalseAlarms`). There was no such report in 200 seeds each of `LEDGER` and `OUTPUTS`, which have crashes, pauses, cuts, deposed brokers,
`resume-output`, retention, compaction and re-created outputs. Three real brokers, terms of an earlier build and outputs that an upgrade adds were not tried.

On real processes, with one broker and three cores of a crowded machine, this was the time from a fence to the end of its term, over four failovers:

| output partitions | before the fix | with it |
| --- | --- | --- |
| 320 | 0.1 to 0.3 s | 0.5 to 1.0 s |
| 1,000 | 0.2 to 0.4 s | 1.6 to 2.0 s |

A fleet that restarts pays that for each worker, up to two failure timeouts in all. After an election of its journals there is no such limit.

A lost commit's results could also arrive after the check. That is now prevented unless they outlive their worker's process, and is then reported ([E6](bug-E6-lost-commits-results-arrive-late.md)).
