# Q8. An exact replica of the store passes for it under a running worker

**Fixed.** Rank 2, lost data.

## How it showed
Found by a reviewer who attacked the fix of [P1](bug-P1-fresh-copy-of-the-store.md).
It is what the fix of [P1](bug-P1-fresh-copy-of-the-store.md) left. In the simulator the controllers were down, such a replica was mounted under the one worker, and that took a snapshot. The worker then lost its disk and got the right store back.
Its range stayed blocked, and `status` named the lost run. No answer was wrong. The state is lost only if the replica is gone too.

## Cause
Every answer that the worker can get from the replica is the one that the store would give, so only a leader's later write tells them apart. Meanwhile a snapshot replaces the journal's spans as soon as it is uploaded.

## Fix
The journal now stays enough to rebuild every run that no leader has seen.

- From the first change of its layers, a checkpoint has a **way back**: the last layers that a leader's listing has seen, and the spans that have been folded since. It passes through splits, joins and failovers, and the collector spares its runs and spans.
- After each listing the leader tells a worker which of its checkpoints it has seen whole. Their ways back move up, or end.
- If three listings in a row lack a newer run, and the range's owner has it neither on its disk nor in its own store, that owner restates the way back as its lineage and ends its term. The failover replays the journal, about two snapshots' worth at a time.
  It does not if the way back has itself lost a run or been trimmed, since the stray run may still be copied back.

Going back calls no function and publishes nothing again: the offset stays, and only the way to the same state changes.
A way back has at most 256 spans of its own epoch, which is about 7 KB. Beyond that they are joined in pairs, so after some 8 GB of one range's journal with no leader, a replay holds more in memory at a time.

No upload waits for a leader, so a job runs on without one, and no failover waits for the store.

| other option | why not |
| --- | --- |
| count no upload until a leader has seen it | A busy job would stop within seconds whenever no controller leads. |
| let `TermCloser` follow each epoch from the recovery point, and go back if the store lacks a run | Built, and not kept. The recovery point moves on once a leader hears from the worker, every failover waited for the store, and the older runs were no roots. |
| always restate only what a leader has seen | After an hour with no controller, an ordinary failover would replay an hour. |

What it cost: the journal and replaced runs are kept for one `collection-interval` longer, and the journal for as long as the leader cannot list the right store. A restatement grows by some 50 bytes for each range with a way back, and by the layers that merges have replaced.
Going back costs the worker's other ranges one failover. `Checkpoint` has one more field, and `LostRuns` two. An older build skips them, and is as it was.

Two things also take a second fault. A journal that is lost or trimmed by hand takes the way back with it. And a fallback, which is for a lost journal, may name a stray run.

## Test
`StoredStateTest.aReplicaThatIsMountedUnderARunningWorkerCostsNoState` was expected to fail, and passes. Two tests beside it have forty snapshots go astray and a leader hear of them, and a journal that has been trimmed.
`LineageTest` has the bound on spans, and late news of a listing. With a patch that made every new epoch start from its way back, 200 seeds of the ledger job gave right answers.
In every simulated seed `TwinChecker` checks that the store and the journal have all that each way back needs.

## Attacked
- A leader whose listings are late sent a sound range back. That is [Q20](bug-Q20-late-listing-sends-a-range-back.md), and is mended.
- A patch made every third epoch start from its way back, and held some of the leader's news back. 300 seeds of `LEDGER`, 150 of `ALARMS`, 100 of `SAVED_LEDGER` and 60 of `WORKING_SETS` passed, and went back over 3,000 times.
  A first form of that patch also used ways back into a journal that had been replaced, and failed 18 seeds, each of which had replaced its journal. The engine does not do so.
- Another made sound owners end their terms and go back, 1,500 times in 560 seeds of `LEDGER`, `SAVED_LEDGER`, `REQUESTS` and `STOPPED_ALARMS`. No answer was wrong. 21 seeds of the first failed, since they allow no term to be fenced.
- `WayBackTest` takes stray runs through deletions, rescales, a split and a join, and then loses every disk. The deleted state does not come back. It also shows that the journal is kept while the leader cannot list the store, and trimmed once it can.
- On real processes, one job was killed and started five times, with an empty disk, on `8f8842b8` and this build in turn, once with ways back in its journal. Once the three runs that no leader had seen were deleted too, and the range went back. All 2,400 results were right.
- Each test above fails if going back, the look at the journal, the bound on spans or the guard against late news is taken out.

Going back into a journal that has lost its tail, and a fallback that names a stray run, were only read. Both block the range.
