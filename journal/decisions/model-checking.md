# Model checking the protocol

**Problem.** Ownership, output hand-over and garbage collection go wrong only in rare interleavings. We wanted those
found in the protocol's text, while the engine was still being written from it.

**Choice.** Eight small Spin models rather than one, each exhaustive ([verify/model](../../verify/model/README.md)). Even
small ones overflow easily: the first `journal` had 15.4 million states and took 53 s. Ordering the two closers, allowing
one foreign record, charging each fence as a fault and zeroing trimmed records left 0.5 million and 1 s. `reads` began
with two readers and did not end in a minute; one reader, held to everything that was committed when it asked, is a
stricter check and takes 2 s. The price is that the models' composition is argued, not checked.

**Holes in the first draft of the protocol.** They were found by reading it, and each was then confirmed as the
counterexample that appears when the named safeguard is removed.

| hole | safeguard |
| --- | --- |
| Recovery began at a reported restatement, and so missed the unpublished outputs of earlier commits. | `publishBeforeReport` |
| A restarted worker could take up its earlier life's term, and write a second commit 1. | `oneLifePerTerm` |
| A released epoch could answer a read: its term is not fenced, so its next commit counts. | `refuseOnceStopped` |
| A run floor newer than the restatement reported with it freed a run that had just joined a lineage. | `floorOfRestatement` |
| A late report, with a newer recovery point, let a live span be trimmed. | `ignoreOlderReports` |
| A term admitted during a collection looked closed, and lost its uploads. | `unknownWriterIsOpen` |
| A late answer from the old owner filled the gap left by evicting a newer write. | `dropLateAnswers` |
| A batch stamped by a clock that was set back was never found, so its finisher was refused for ever. | `widenScan` |

**A hole that remained, and is now closed.** If a batch was stamped before its commit's time *and* the broker had forgotten the
producer id, the scan missed the batch and nothing refused the second copy. The model also assumed away a broker that forgets
while a zombie or a finisher lives. See [forgotten producers](forgotten-producers.md).

**Wrong guesses.**
- We expected a controller whose own claim has been trimmed to be dangerous if it carried on with an empty state. Removing
  that check gave no counterexample: its first append finds the trimmed gap and stops it. So it is not listed as a safeguard.
- Spin's `hidden` variables are not restored on backtracking. One that indexed an array outside a `d_step` gave a false
  counterexample in `epochs`. They are now used only inside `d_step`.
- Removing a safeguard often breaks several promises, and which is met first is an accident of search order. So each
  removal is checked against its own promise alone.
