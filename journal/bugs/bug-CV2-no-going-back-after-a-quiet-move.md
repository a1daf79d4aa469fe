# CV2. A range that has just moved while it was quiet cannot go back

**Fixed.** A moved range keeps a snapshot to go back to, so `replace-journal --go-back` works at once.

## How it showed
Found on real processes in an outside test of the fix of [PC5](bug-PC5-lost-tail-in-mid-move.md). A job whose state was all in snapshots grew from one worker to two. Every node was killed 1.5 s later, and the journal was deleted.
The command answered "range p0 has no snapshot to go back to" in both runs, and in one run of d85756c7. It worked if input flowed through the move, or if the kill came 5 s after it.

A job that was 9 s old and had just moved was refused once too. That run was not traced.

## Cause
`Fallbacks.handOn` did nothing if the range's first checkpoint had no inherited spans. The adoption drops the predecessor's fallback, so the range had none until its worker's next offer.
That takes up to a `collection-interval` (5 s), and longer while an output is stalled, since offers wait for publication.

## Fix
`handOn` no longer looks at the spans. It also takes the fallback of a predecessor whose release has yet to be logged, since a successor's first checkpoint shows that it has closed.

**Cost.** A quiet range now adds one checkpoint to the control log when it moves, as a busy one does. [PC5](bug-PC5-lost-tail-in-mid-move.md)'s figure for 320 workers already counts every range. Output partitions do not count.

## Test
`LostJournalAfterAQuietMoveTest.itCanGoBackAtOnce` fails without the fix. The case has not been run again on real processes.

`fallbacks.pml` models this fix, with those of PC5 and CX5. It was written after them.
