# K33. A lost journal cost all state since the last savepoint if any worker had stopped

**Fixed.** Rank 2, outage.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
On real processes, the job had been idle for 15 s, with snapshots every 2 s. `replace-journal` was refused all the same: "the latest state of w1 is only in that worker".

## Cause
The only record of a range's runs and offset was in the journal.

## Fix
A range now remembers where it stood in its input before its oldest change that no snapshot has (`StoredPosition`). With its runs, that is a checkpoint that needs no journal. Every collection interval a worker offers
those to the controller, once their outputs are published. The controller logs each as the epoch's fallback, and the collector spares its runs.
`replace-journal --go-back` closes the epochs of workers that are gone at their fallbacks, and says where each goes on. The results since then are published again, which is up to `snapshot-age` of input, and a later stage counts them twice.

It costs a record in the control log for each snapshot or merge, at most once a collection interval for each range, and replaced runs stay in the store for up to one interval longer. Reports and the control log have new fields.

A range that has just moved has no fallback until it has saved what it inherited, and a job has fallbacks for at most 2,048 ranges. The remedy is then refused, and a savepoint is the only way on.

## Test
`KafkaLossesTest.aLostJournalCanBeReplacedIfTheStoreHasAllTheState`, in the simulator, was refused without the fix. Its neighbours go back under load, and after a worker has stopped in the middle of a replacement.

## Attacked
Nothing gave a wrong count. In 30 simulated runs the journal was deleted under load, with up to four workers, mostly during or soon after a rescale, and some workers and controllers were restarted.
In 25, every key had all its counts and none too high. The other five were refused, since a range had just moved. On real processes, the first reproduction with `--go-back` had 400 of 400 results, none twice.
Fallbacks keep no garbage for good, since `LEDGER` waits until the store has only the runs in use. Going back with timers or with several stages was not tried.
