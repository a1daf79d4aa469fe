# TU1. `savepoint translate` could take a resent record for its first copy

**Fixed.** Rank 2, wrong answer.

## How it showed
Found in an outside test of the fixes for backups, skips and upgrades. A record was sent twice with one timestamp, with 100 others between, and only the original was compacted. Offset 102 was translated to 1, and the job counted 22 for 12. d85756c7 does the same.

## Cause
BK2's fix compared only a gap after the last record, and equal records that follow each other.

## Fix
A gap before that record also makes the two topics prove that the same record comes next.

## Test
`GivenOffsetsIT.anOffsetBesideAGapIsTranslatedOnlyIfTheMirrorHasNothingInIt`.
