# UN4. Timers kept an inherited cut while a broadcast table was offline

Found by `simulate --job ENDED_TWINS --seed 28` at b98cfc7e4. Fixed. Answers were wrong.

**What happened.** A job was restored from a savepoint while the topic of its broadcast table had no leader. Its windows then looked the table up as it was at the savepoint, and missed 19 s of changes. The job's end played no part: the code is the same for any range that starts with stored steps.

**Cause and fix.** A record gets no cut while the table cannot be read. `PartitionTurns` notes a step only where the cut differs from the one before, and it begins with none. So these records made no step, and the last step of the checkpoint went on counting for every later timer. A range that inherits a step with a cut now makes a step at its first turn, even one with no cut. Its timers then see the latest table, as they do when a running range loses the table.

**Test.** That seed.
