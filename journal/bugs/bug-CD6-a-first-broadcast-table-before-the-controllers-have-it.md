# CD6. A new broadcast table has no ticks until the controllers have the new code

**Open.** An outside review of 47b3386f1 suspected it, and the simulator shows it. A rolling upgrade adds a broadcast table, and has reached the workers but not the controllers. Every backlog is then a gap, and nothing reports that. A record whose sender's clock was 5 s behind got the row from before a change that it had followed by 2 s.

`upgrade` restarts the controllers last, so it lasts for the rollout, or for good if somebody forgets them. Restart them as soon as the workers are done.

**Cause.** `Ticker` and `TurnStages` go by their controller's own code.

**What a fix needs.** The workers must report their tables, the leader must log them, and every controller must poll those that are logged. That is a change of the control log, and was not built.

**Test.** `HalfUpgradedLookupTest.soDoesOneThatOnlyTheWorkersHave` is expected to fail. The same script passes once the controllers have the code.
