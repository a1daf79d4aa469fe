# PC5. A journal that loses its tail in mid-move crashes every worker

**Open.** If an unclean election cuts the journal's tail in mid-move, workers crash repeatedly, and no remedy brings the job back. Keep unclean elections off for the journal, and keep a savepoint.

## How it showed
Found in an outside test of d85756c7. Rescale with a slow copy, force an unclean election of the old owner's journal partition, and let that worker be fenced. Neither `accept-loss` nor `replace-journal --go-back` helped.

## Cause
The released epoch's checkpoint names a span that Kafka has lost, and `TermCloser` judges only open epochs. `JournalReplay` then throws at the gap.

## What is left
Only that range should block, and a remedy should take it back to its fallback.

## Test
None yet.
