# Tests that changed with stopping at a savepoint

These were read by somebody who had not changed them.

| change | verdict |
| --- | --- |
| `allowingRepeats()` in `InputSimulation`, `HonestStatusTest`, `LostInputTailTest` and `StoredStateTest` | As strict. It skips only the new refusal, which comes after the checks of the input that these tests are about. No checker was loosened. |
| `allowingRepeats()` in `SaveAndRestore` | As strict. It is given only for a savepoint that did not stop its job, and any other refusal is still a violation. |
| `--stop` in `ChangingInputIT`, `ExternalServicesIT` and the fault check's `Doubling` | As strict, and now the documented way. The assertions are the same. `SavepointsIT` and `ImportIT` still take savepoints without it. |
| `--key-order=timestamps` in `ChangingInputIT` | As strict. The test sends a key's later record to its old partition, so that is the true order, and it first requires the refusal without the option. |
| The stop mode of `Saver`, `SavedLedgerSimulation` and `SavedAlarmsSimulation` | As strict. `SAVED_LEDGER` and `SAVED_ALARMS` draw the same dice and make the same checks. The new jobs count both jobs' results together. |

These changed with the later fixes, and have had no second reader yet.

| change | why |
| --- | --- |
| `OldSavepointsTest` gives `onTheSameInput()` | A savepoint of 0.1 now needs it (K31). |
| `ImportIT` gives `--start=latest` no `--id`, and reads the id from the output | The two are refused together (R4). |
| `ImportTest.editsCountAndAListClosesItsGaps` corrects the export's count of cells | It removes lines (R5). |

## A saved working set in a new job
[A second reader accepted](second-readings-of-the-order-tests.md) this change.

At `76e1dc936`, `./tidewater simulate --job INPUTS --seed 125` failed with "a new job starts with runs that are no part of its state". The run was a working set that a worker had saved before the cut.
The checker was wrong: it refused every working set, but an incremental savepoint [keeps them on purpose](../decisions/incremental-savepoints.md). We think that no seed had one at its cut until `952ee5601` saved them sooner.

`InputSimulation` now accepts a working set only if the job had that very file at the cut, and all runs of the start are the savepoint's own. It still refuses one that saving or restoring wrote, and any in repartitioned state.
With a `StateRepartitioner` that [writes cells a second time as a working set](../decisions/bulk-import.md), the old and the new check fail in the same 7 of the first 30 seeds.
