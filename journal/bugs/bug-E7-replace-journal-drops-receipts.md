# E7. After `replace-journal`, an output's loss of earlier results goes unseen

**Fixed.** Rank 2, lost data.

## How it showed
It was noted by a reviewer, in an attack on [K27](bug-K27-lost-output-tail.md), and then staged in the simulator. The journal was lost and replaced, and then the output lost its last result. It had the counts 1 and 3, and `status` named no problem.

## Cause
A term's receipts reach the control log only through `TailCheck.handOver`, from its journal. `replace-journal` ends terms without that.

## Fix
A term whose journal is waived puts its receipts in its reports, and the leader logs them no later than the term's releases. So they are watched without a break.

A worker that died with the journal reports nothing. The record that replaces the journal therefore also lists every output partition as owed a receipt. Whichever controller leads makes one for that partition's end as soon as it answers,
so an output that is offline holds nothing up.

It costs one search of each output partition after a `replace-journal`. The report and the control log have new fields, which an earlier build skips.
If a worker died with its journal, nothing records what it had published. A loss of those results before the journal is replaced looks exactly like a run in which they were never written, and `--go-back` writes again only what came after its snapshot.

## Test
`LostTailsTest.anOutputsLossIsFoundAfterTheJournalWasReplaced` was an expected failure, with the counts 1 and 3 in a healthy job. Its two neighbours have an output that is offline throughout, and a dead worker with a change of leader.

## Attacked
No false report could be provoked. After a `replace-journal` on real processes, the broker was killed twice, and the output was purged, and then deleted and made again.
`LostTailsTest.whatDoesNoHarmToAnOutputIsNoLossAfterTheJournalWasReplaced` has clean elections, compaction, retention and restarts.
