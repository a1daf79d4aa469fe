# E2. A slow worker with new code could not join a busy job

**Fixed.** Rank 2, outage.

## How it showed
Found by the check of the promises.
A worker with new code took 140 s and 16 attempts to join a healthy job of seven stages, with `snapshot-age=6s` on crowded cores. In the simulator, one that reads slowly did not join until the job was idle.

## Cause
New code is tried on a sample of each range's state, one after another. Nothing keeps the samples from the collector, and when one had gone, the whole trial began again.

## Fix
An applicant remembers the ranges and stages that it has found sound, and each attempt goes on with fresh samples of the others. Every range is still tried, or as many as give 5,000 cells of its stage. It costs nothing.

A worker that cannot read even one sample before it is collected still does not join. It could not take over a range in useful time either.

## Test
`CollectionRacesTest.aWorkerWithNewCodeThatReadsSlowlyJoinsABusyJob`, which fails without the fix.

## Attacked
After later changes the test, with reads of 5 s, passed without the fix too. With reads of 6 s and 10 s it failed without the fix, and with the fix it passed at each of five lengths. So it now also has reads of 10 s.
Reading found no way for a range to go untried.
