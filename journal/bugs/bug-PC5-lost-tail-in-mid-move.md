# PC5. A journal that lost its tail in mid-move crashed every worker

**Fixed.** Only the range that needs the lost commits is blocked, and `replace-journal --go-back` brings it back, even in the middle of a move.

## How it showed
Found in an outside test of d85756c7. Rescale with a slow copy, force an unclean election of the old owner's journal partition, and let that worker be fenced. Workers crashed repeatedly, and neither `accept-loss` nor `replace-journal --go-back` helped.

## Cause
The released epoch's checkpoint names a span that Kafka has lost. `JournalReplay` threw at the gap, or waited for ever if no later commit followed it.

The range could not go back either. An epoch gets a fallback only once it has saved the spans that it began with, and its predecessors' were dropped as soon as it was adopted.

## Fix
- `JournalReplay` calls a span lost at a gap, at its term's fence, or at an end that the replicas confirm. If the earlier owner cannot give it either, the range reports `journal-checkpoint-lost` with the steps to take. It frees its memory, and looks again every ten seconds, since another election may bring the commits back.
- `Fallbacks.handOn` gives a range its predecessors' fallbacks before they are dropped. `--go-back` works them out in the same way for a range that has not been adopted yet.

We weighed having `TermCloser` judge released epochs too. The new owner may already have the span in memory, so that would block ranges that are well.

A fallback is not handed on across a change of the graph, a reset of the input or a growth. The events since would not be processed as they were, so the way on is a savepoint until the range's first snapshot. At first it was not handed on to a range that began with no spans either ([CV2](bug-CV2-no-going-back-after-a-quiet-move.md)).

**Cost.** One more checkpoint in the control log for each moved range that begins with spans, in the record that notes its adoption. That is after the flip.
By arithmetic, a growth from 200 to 320 workers that begins 2,000 epochs with 1 KB each adds 2 MB, spread over the move, where one record may have 17 MB. A restatement still has at most 2,048 fallbacks. Output partitions do not count.
The earlier owner's runs are kept until the new one has a fallback of its own.

## Test
`LostTailInMidMoveTest`. Without the fix, a gap crashes the worker and `--go-back` is refused.
`SpanBudgetTest` used an empty journal for a span that never comes. That now counts as lost, so its journal is silent instead.

On real processes, an unclean election in mid-move was followed by the steps that `status` gave. All eight epochs went back, and each key's state counted each event once. That run lost the ranges' first checkpoints; the lost span itself has been shown again only in the simulator.
