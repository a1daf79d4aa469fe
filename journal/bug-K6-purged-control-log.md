# K6. A purged control log costs all state since the last savepoint

**Open.** Rank 2, outage. If the control log is purged while no controller is up, or its topic is deleted, no controller leads again, and the job must go back to a savepoint although its state is whole. Let nobody but the job delete from its `tidewater.*` topics, run two controllers, and take savepoints.

## How it showed
On real processes the workers went on, with every result right. The new controller refused the log for ever, and the first worker that restarted never got its range back.

## Cause
The control log is the only record of who owns what, so `Standby` refuses one that has lost its start.

## Fix
Nothing has been tried yet. Every journal partition restates the checkpoints of its term. A remedy could fence every partition, take the newest epoch of each slice from those, finish the outputs, and write a savepoint. Producer ids and the layout would have to be in a term's first commit or in the store.

## Test
`KafkaLossesTest.aPurgedControlLogCostsNoStateWhileWorkersJournalAndStoreAreWhole`, in the simulator, is expected to fail. A fix that is a remedy must add its order to the test.
