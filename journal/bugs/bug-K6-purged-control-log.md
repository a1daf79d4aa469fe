# K6. A purged control log cost all state since the last savepoint

**Fixed.** Rank 2, outage.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
On real processes the workers went on, with every result right. The new controller refused the log for ever, and the first worker that restarted never got its range back.

## Cause
The control log was the only record of who owns what, so `Standby` refuses one that has lost its start.

## Fix
The leader now copies its state to the store within a failure timeout of each decision that matters (`ControlCopies`), unless a move or a savepoint is under way. No decision waits for that, so the copy may be behind.
A controller that finds an empty control log and has `--recover-job INSTANCE` starts from the copy (`ControlRecovery`). It reads the whole journal, and refuses if that has an epoch which the copy lacks, or is trimmed so far that it could hide one.
Otherwise it fences every term, reads again, and logs the copy. The terms are then closed as after a crash, so no result is lost or repeated.

It costs one object in the store, with an upload, a listing and a deletion after each change to the job's workers or ranges.

It does not cover a log that is lost before the copy has caught up with a move: within seconds of it, or while the store is down or a savepoint is under way. The recovery is then refused, and a savepoint is the only way on.
An order or a remedy of those last seconds that moved no range is forgotten, and must be given again.

## Test
`KafkaLossesTest.aPurgedControlLogCostsNoStateWhileWorkersJournalAndStoreAreWhole`, in the simulator, never got its last result without the fix. Its neighbours recover beside running workers, and are refused with an old copy.
`LossesIT` recovers on real processes.

## Attacked
A recovery forgot that the job had stopped for good, which is fixed ([G7](bug-G7-recovery-forgets-a-stop.md)).

In 40 simulated runs of a job with two stages, the control log was lost under load, mostly within seconds of a rescale, a crash or a savepoint, with workers and controllers alive or not. In 34 every event was counted once, and six were refused.
On real processes, the steps that the refusals name gave 600 of 600 results, none twice. If the option stays in a script, a later start from a savepoint is refused until it is taken out.
