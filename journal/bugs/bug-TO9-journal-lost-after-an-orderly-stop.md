# TO9. A journal that was lost after an orderly stop cost all state

**Fixed.** Rank 2, lost data.

## How it showed
Found by a tester of savepoints and upgrades, who had written none of the code. A job's workers were stopped with SIGTERM, and its journal was deleted while it was down. `replace-journal --go-back` said that nothing was lost,
and then waited for ever for a range to be saved. After `kill -9` the same job went back to its snapshots, as [K33](bug-K33-lost-journal-and-a-stopped-worker.md) promises.

## Cause
The control log dropped an epoch's fallback when the epoch was closed, although the closing checkpoint still needed the journal. The remedy looked only at the open epochs of workers that were still members.

## Fix
A closed epoch keeps its fallback for as long as it has spans and no successor stands alone. If such an epoch has no successor and its worker is gone, `status` and the plain remedy name `--go-back`, which closes the epoch again at its fallback.

**What it cost.** The fallback's runs stay in the store until the range's next owner has committed. K33's limit stays: a range that had just moved has no fallback, and the remedy is refused and names a savepoint. So is a job that an earlier build stopped.

## Test
`KafkaLossesTest.aJournalThatIsLostAfterAnOrderlyStopCanBeReplacedByGoingBack` fails without the fix. The tester's case was run again, and ended with the right counts.

## Attacked
A new tester, on real processes, stopped the workers in six ways under load, lost the journal and went back. The final counts were exact each time. A job with topics between stages was not tried.
