# E2. The trial of new code starts over whenever a sample has been collected

**Open.** Rank 2, outage. A worker with new code that reads its samples more slowly than a busy job replaces them does not join for minutes, or never, so an upgrade stalls. Give the new worker cores to spare, and raise `snapshot-age` and `snapshot-journal-bytes` for the upgrade.

## How it showed
In the trial `upgrade` of [the check of the promises](promise-checks.md), seed 9220 on `9d58f61`, a worker with new code needed 140 s and 16 attempts to join a healthy job. The job had seven stages and 42 ranges, `snapshot-age` was 6 s, and the cores were crowded.
Each attempt ended with "Gave up reading Span ..., which has been trimmed", or once with a run that had been deleted.

## Cause
`Trial` reads its samples one after another, and nothing keeps them from the collector. If one is gone, the next attempt forgets all that the last had tried. A trimmed span gives no answer at all, so `status` does not name that cause.

## Fix
Nothing has been tried yet. Keep what each stage's `CellTrial` has seen from one attempt to the next, and do not read a stage again that has passed.

## Test
`CollectionRacesTest.aWorkerWithNewCodeThatReadsSlowlyJoinsABusyJob` is expected to fail. The same worker joins once the job is idle.
