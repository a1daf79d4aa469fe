# CV2. A range that has just moved while it was quiet cannot go back

**Open.** If a quiet range's new worker is lost within seconds of a move, and the journal is lost too, `replace-journal --go-back` is refused. The only way on is then a new job from a savepoint.

## How it showed
Found on real processes in an outside test of the fix of [PC5](bug-PC5-lost-tail-in-mid-move.md). A job whose state was all in snapshots grew from one worker to two. Every node was killed 1.5 s later, and the journal was deleted.
The command answered "range p0 has no snapshot to go back to" in both runs, and in one run of d85756c7. It worked if input flowed through the move, or if the kill came 5 s after it.

A job that was 9 s old and had just moved was refused once too. That run was not traced.

## Cause
By reading, `Fallbacks.handOn` does nothing if the range's first checkpoint has no inherited spans. The adoption drops the predecessor's fallback, so the range has none until its worker's next offer.
That takes up to a `collection-interval` (5 s), and longer while an output is stalled, since offers wait for publication.

## What is left
No fix was tried. `handOn` could give the range a fallback in that case too.

## Test
`LostJournalAfterAQuietMoveTest.itCanGoBackAtOnce` is expected to fail. The same steps pass if the loss comes ten seconds later.
