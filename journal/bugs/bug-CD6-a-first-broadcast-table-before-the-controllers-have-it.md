# CD6. A new broadcast table has no ticks until the controllers have the new code

**Fixed.** An outside review of 47b3386f1 suspected it, and the simulator showed it. A rolling upgrade adds a broadcast table, and has reached the workers but not the controllers. Every backlog was then a gap, and nothing reported that. A record whose sender's clock was 5 s behind got the row from before a change that it had followed by 2 s.

`upgrade` restarts the controllers last, so it lasted for the rollout, or for good if somebody forgot them.

**Cause.** `Ticker` and `TurnStages` went by their controller's own code.

**Fix.** A worker's `Code` names its tables, and the stages that lead to a lookup. The control log has each member's code already, so no new event was needed. Every controller polls the tables of its own code and of all members. A worker with a table creates the topic of ticks if the job had none. The same field tells a leader which code an earlier release has logged in part ([FY5](bug-FY5-no-prints-if-workers-are-upgraded-first.md)).

A table is dropped from the polls once no member has it, since its topic may be deleted then.

**Test.** `HalfUpgradedLookupTest.soDoesOneThatOnlyTheWorkersHave`.
