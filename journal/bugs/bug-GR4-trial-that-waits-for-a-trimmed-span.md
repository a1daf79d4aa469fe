# GR4. A change of the graph began over a minute late

**Fixed.** Rank 3, delay. The old graph ran on meanwhile.

## How it showed
In seed 6104 of the check of the promises, with `snapshot-age=6s`, the new workers took 70 s to pass their trial on stored state.

## Cause
Nothing keeps a trial's samples from the collector. The read of a span that had been trimmed gave no answer, so the worker waited until its attempt counted as stuck, which takes 12 s. A deleted run cost the same wait.
Two such runs in a whole trial also had `status` say that the samples were unreadable.

## Fix
A trimmed span fails the attempt, and the next heartbeat brings fresh samples. Runs are treated alike, unless two fail with no sample read in between.
Holding back trims for applicants would also have worked, but a slow one could then fill the journal.

## Test
`CollectionRacesTest.aWorkerWithNewCodeGoesOnAtOnceWhenItsSampleHasBeenTrimmed`, with a planted bug that puts the wait back.
