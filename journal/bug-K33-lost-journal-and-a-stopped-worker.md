# K33. A lost journal costs all state since the last savepoint if any worker has stopped

**Open.** Rank 2, outage. If the journal is deleted or trimmed and a worker then stops, `replace-journal` is refused and the job must go back to a savepoint, even if the store has all its state. Let nobody but the job delete from its `tidewater.*` topics, run `replace-journal` before you restart any worker, and take savepoints.

## How it showed
On real processes, the job had been idle for 15 s, with snapshots every 2 s. `replace-journal` was refused all the same: "the latest state of w1 is only in that worker".

## Cause
The only record of a range's runs and offset is in the journal.

## Fix
Nothing has been tried yet. Log or store each range's last checkpoint that has no spans, and offer a remedy that goes back to it and says which outputs may be repeated.

## Test
`KafkaLossesTest.aLostJournalCanBeReplacedIfTheStoreHasAllTheState`, in the simulator, is expected to fail.
