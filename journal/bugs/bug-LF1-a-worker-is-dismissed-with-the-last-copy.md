# LF1. A worker can be dismissed with the last copy of a file that the store has lost

**Open.** The ranges that need the file wait, and the job says that the store has lost it. No answer is wrong.

## How it showed
Seed 974 of the simulator's `LEDGER` failed on 809701207. The store lost its files, and all seven workers were restarted at that moment, while six were wanted. The ranges of w3 failed over before it was back, and it did not get them again, perhaps because the plan took them for empty. It was dismissed 0.4 s after the loss, and the leader noticed the loss 0.8 s later. The other workers uploaded their copies, but 23 files stayed lost.

## Cause
The leader dismisses a worker that has no range, without asking whether the store has the files of that worker's disk. A cure would keep it until an audit of the store has passed, or until its former ranges have landed.

## Test
`SimulationTest.aWorkerIsNotDismissedWithTheLastCopyOfAFile` runs that seed, and is expected to fail. The search of 2,000 seeds ignores that seed's failure and no other. A second reader, a model, checked the trace and accepted that. It found the dismissal unchanged since 47b3386f1. A change that redraws the seeds will need a script in its place.

## A way around it
Restore the files from a backup, or start the dismissed worker again with its disk. The second has not been tried.
