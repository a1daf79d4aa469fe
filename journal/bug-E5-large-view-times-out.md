# E5. A view that is too large times out before it is refused

**Open.** Rank 3, broken promise. On a busy worker, a read of a key whose view is over the limit can get 503 every time, and never the 400 that says to read it by name. If a large key's view keeps timing out, read its state by name, a page at a time.

## How it showed
The trial `large-reads` of [the check of the promises](promise-checks.md) asks for a view of 40 MB. With seeds 9302 and 9312 on `504c9d45`, all seven such reads got 503, and those whose text was kept said "did not answer in time" or "too many reads are waiting".
No node crashed and no answer was wrong. The cache was 4 MiB and the cores were crowded; in the second run even views of 6 MB timed out.

## Cause
A view is found too large only once all of it has been loaded, and `Reads` gives up after 5 s. The cache is smaller than the view, so the next read gets no further. The simulator shows that; the trial's own runs were not traced.

## Fix
Nothing has been tried yet. Let a read that has run out of time load on, and remember for a while which keys were refused, so that the next try gets its 400 at once.

## Test
`LargeViewTest.aBusyWorkerSaysThatItIsTooLarge`, in which each task waits 200 ms, is expected to fail. Its neighbour shows that an idle worker gives the right refusal.
