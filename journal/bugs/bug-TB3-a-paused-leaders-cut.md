# TB3. A leader that was paused at a growth logged an old cut

**Fixed.** Rank 2, wrong answer.

## How it showed
Found in an outside test of the cut of a growth, before any release had that. The worker was down and the leader was paused for two seconds, while a standby ran. 58 of 120 late events counted.

## Cause
The leader logged only its own last ends, however old they were.

## Fix
A controller that has later ends now offers them until the log has them. `GrowthCutTest` has the case, and [the decision](../decisions/the-cut-of-a-growth.md) has the rule.
