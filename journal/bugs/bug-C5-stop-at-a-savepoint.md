# C5. No job could be stopped at a savepoint, so the job that took over repeated results

**Fixed.** Rank 1, wrong answer.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested the control plane, savepoints and operators' procedures.
The senders were stopped, the job had caught up, and its nodes were killed as soon as `savepoint take` returned. Each of 100 keys had a timer that sends one bill.
After the restore, 8 to 14 bills had been sent twice. With senders running, everything after the cut came twice, and nothing warned of it. That second report is K15.

## Cause
A savepoint paused only the stages that feed others, and only until the cut. The job then went on while its state was copied.

## Fix
`savepoint take --stop` logs a `Stop`, which says how many stages process nothing. Every assignment carries it, so it holds through moves, failovers and restarts.
The leader stops one stage at a time, each after it has drained what the earlier ones sent. Releasing all epochs at once would have lost the records between stages.
If the savepoint fails, the job goes on. The stop is logged as final before the manifest is written. Otherwise a leader that died just after writing the manifest could be
followed, much later, by one that finds the savepoint deleted and lets the job go on beside its heir.

A start from a savepoint now needs `--allow-repeats` if the saved job did not stop and shares an output with the new one, or if another job has started from the same savepoint
into the same topic. A savepoint that does not name its outputs, being imported or of an earlier build, needs it if an output has ever had a record.
The simulator found a flaw in the first version: a deposed controller took its successor's job for an earlier heir. It now confirms that it leads before it refuses.

It costs no speed. A stopped job gives no results until its heir runs, and never goes on once its savepoint is complete. Scripts that restore into the same topics need one of the two options.
The control log, assignments, two requests and the manifest have new fields, and the store has one small object for each output of each heir.

It does not cover a copy of the savepoint that was made before its first heir started.
Requests to services that were in flight at the stop are made again, as after any move.

## Test
`StopAtSavepointTest` stops a job of two stages, restarts every node and starts an heir, and tries each refusal. The simulator's jobs `STOPPED_LEDGER` and `STOPPED_ALARMS` stop and give up stops in
a storm, and count every result of both jobs. The planted bugs `go-on-after-the-stop`, which is the old behaviour, and two more make them fail.
On real processes, the first reproduction is now refused as it stands. With `--stop` it gives 100 bills for 100 keys.

## Attacked
On real processes a job of two stages was stopped behind 300 MB of unread input, on 32 partitions, with the least input budget, timers in processing time and an idle timeout. The later stage drained in 16 s, and nothing came out after that.
With its heir there were 120,000 results of 120,000, none twice and none late. The commands of the README's "Run a job" and of the head of `docs/savepoints.md` worked as written, also `down` and `up` of a stopped job.
In the simulator a stop waited out an offline output and repeated nothing. One that met a lasting outage of an output, or of the topic between stages, failed, and the job went on. A stop during a replacement of the journal or a call to a service was not run.

Two things did not hold. Both are fixed, with tests in `StopAtSavepointTest` that failed first.
- Two savepoints of one job could be restored into one new topic unasked. An output that the saved job did not write now needs `--allow-repeats` if it has ever had a record, even if those records are unrelated.
- A load policy went on rescaling a stopped job. It and the schedule now leave it alone.
