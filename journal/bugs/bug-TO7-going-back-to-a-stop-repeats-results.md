# TO7. Going back to a savepoint that had stopped its job repeated results without consent

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of the operator's tools, who had written none of the code. A job stopped at a savepoint, and another took over and published. The operator then went back to the savepoint, and the output had 1 2 3 4 5 6 4 5 6, with no refusal.
That happened if the second job had started from an import of the savepoint or from a later savepoint, or if the third started from a backup of it.

## Cause
The fix of [C5](bug-C5-stop-at-a-savepoint.md) knew of a successor only by a note beside the very savepoint that it had started from. For a savepoint that had stopped its job, Kafka was never asked.

## Fix
Before a stop becomes final, the leader asks where each output ends, and logs the topic's id and the sum of its partitions' ends. The manifest has those marks.
A job that starts from it is refused without `--allow-repeats` if one of its outputs has another mark, unless that topic has had no records at all.

The marks do not say who wrote. So a job that shares an output with another writer, or whose outputs were mirrored to another Kafka, now needs `--allow-repeats` although it repeats nothing.
A stop now waits while an output's partition is offline, and `savepoint delete` gives it up. The stop in the control log and the manifest each have one more field. A savepoint of an earlier build has no marks, and is judged as before.

## Test
`StopAtSavepointTest.soDoesOneThatFindsNoNoteOfTheJobThatTookOver` fails without the fix. `aStopThatWaitsForTheEndOfAnOutputCanBeGivenUp` has the new wait.

## Attacked
A new tester, on real processes, reran the three first cases, which are now refused. Four stops in a row under load, with a worker killed, a controller killed and a broker paused, met no false refusal.
By reading, two jobs that start from a savepoint and from its backup before either has published are both let through, as they would be with no savepoint at all.
