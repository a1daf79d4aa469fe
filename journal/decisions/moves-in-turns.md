# Moves in turns

## The problem
On separate machines a grow of the plain job added 350 to 520 ms in its first seconds. A new owner began all five of its ranges at once. They shared the link for their
[briefs](first-seconds.md), so all five missed for the three seconds that those took, on code that was partly cold.

## Options
| | |
| --- | --- |
| Several plans, a second apart | Status and reads need no change. But a leader that fails in between leaves the fleet uneven, and in a shrink the planner would at once repair the ranges of released workers. |
| One plan, which the controller tells of bit by bit | Assignments are ordered by the control log's version, so each turn would need a record there. |
| **One plan, and each old owner is told how long to work on** | Nothing is logged, and turns come with no controller. Reads must be routed to the old owner meanwhile. |

`TurnSchedule` gives each partition the turn in which its new owner, and then its old owner, has least to do.
