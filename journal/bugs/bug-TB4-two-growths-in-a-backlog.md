# TB4. A backlog over two growths sent sound events to the late topic

**Fixed.** Rank 2, wrong answer.

## How it showed
Found in an outside test of the cut of a growth, before any release had that. The worker was down while the input went from two partitions to three and then four. 616 of 2,400 events, all in order and all from before both growths, were set aside.

## Cause
A key that came back to its partition had its old records taken by the second growth's source, which judged them by the watermark at the second cut.

## Fix
Records from before a cut now belong to the source that would have taken them in a job that kept up, and a floor holds only from its cut on. `GrowthCutTest` has the case, and [the decision](../decisions/the-cut-of-a-growth.md) has the rule.
