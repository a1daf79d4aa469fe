# E5. A view that is too large times out before it is refused

**Open.** The very first read cannot know a view's size in time. But a refusal is kept only by the worker that found it, which is our choice, so each move or failover begins the timeouts again.

Rank 3, broken promise. A view that is too large gets 503, and not its 400, until its owner has loaded all of it once, so on busy workers that keep moving or failing it may never be refused. Keep views small, and read large state by name.

## How it showed
Found by the check of the promises.
The trial `large-reads` of [the check of the promises](../runs/promise-checks.md) asks for a view of 40 MB. With seeds 9302 and 9312 on `504c9d45`, all seven such reads got 503, and those whose text was kept said "did not answer in time" or "too many reads are waiting".
No node crashed and no answer was wrong. The cache was 4 MiB and the cores were crowded; in the second run even views of 6 MB timed out.

## Cause
A view is found too large only once all of it has been loaded, and `Reads` gave up after 5 s. The cache is smaller than the view, so the next read got no further. The simulator shows that; the trial's own runs were not traced.

## Fix
A view whose reader has run out of time loads on, for two minutes at most, and a refusal is kept for two minutes (`LargeViews`). The next read of that key is tried afresh, so a view that has shrunk is answered.
If it cannot finish in half a second, or finds no room, it gets the kept refusal, and loads on to renew or remove that.

A worker has at most four such loads, one for each key, within the limits on loads and pinned pages that all reads share. It keeps 64 refusals.
The reads that come before the first load has ended still get 503, since nobody knows the view's size until then. So does a view that takes over two minutes to load.
A view that has shrunk, and is still slow to load, is refused until one load of it has ended. Reads by name are not affected.

## Test
`LargeViewTest.aBusyWorkerSaysThatItIsTooLarge` and `soDoesOneThatIsAskedAgainWhileItLoads`, in which each task waits 200 ms, fail without the fix. `aViewThatHasShrunkIsAnsweredAtOnce` checks that a kept refusal hides no answer.
`aFirstReaderWhoseTimeRunsOutIsToldOnlyThat` asserts what a first reader gets, and `aRefusalOutlastsAMoveOfItsKey` is expected to fail.

## Why the rest stays
A view is the job's own code. One that has read 30 of 40 MB may go on to return them all, or their count, which is a right answer of a few bytes. To refuse it by what it has read would refuse the second too.
So until one load has ended on one owner, "not in time" is all that is known. A quicker load would make that rarer, and cannot end it.

## Attacked
The trial was run again with seed 9302 on `2aaed424`, on three cores of a crowded machine, and **failed** as before. It made four reads of the view. Two timed out, one met a move, and one went to a worker that had been killed.
The key had changed hands between the two that timed out, and a refusal is kept only by the worker that found it. So the fix does not cover the case that first showed the bug.

Nothing more has been tried. A view starts again after each megabyte that it loads, and each of a reader's retries runs beside the others. To resume it, and to let retries share one load, would shorten the first read. No size can be known before that read ends.

In the simulator four views of 40 MB were asked for at once on a slow worker, and all 30 reads of a view of 4 MB in the next 30 s were answered.
