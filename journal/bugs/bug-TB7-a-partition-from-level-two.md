# TB7. After an upgrade, a new growth counted events that were late in their own partition

**Fixed.** Rank 2, wrong answer.

## How it showed
Found in an outside test of the cut of a growth, before any release had that. A job followed a growth at level 2, was raised to level 3, and followed another. Keys that moved into the partition of the first growth had 25 of 41 late events counted.

## Cause
Only a source that was added with a cut kept its partition's own watermark.

## Fix
Every added source now works that out, and commits it from level 3 on. `GrowthCutTest` has the case, and [the decision](../decisions/the-cut-of-a-growth.md) has the rule.
