# TB8. With steppingAtMost, a backlog over a growth sent sound events to the late topic

**Fixed.** Rank 2, wrong answer.

## How it showed
Found in an outside test of the cut of a growth, before any release had that. The worker was down during a growth, and one older record was 50 s ahead. 26 of 120 sound events were set aside.

## Cause
A new source began where the range had stopped, but with the watermark of the cut. Each older record that was far ahead then moved that on by a step.

## Fix
Before the cut, a new source now goes by its partition's own records. `GrowthCutTest` has the case, and [the decision](../decisions/the-cut-of-a-growth.md) has the rule.
