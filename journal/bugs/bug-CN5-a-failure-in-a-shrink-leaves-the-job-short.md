# CN5. A failure in a shrink leaves the job short of workers, while a sound one leaves

**Open.** It takes a job with no spare.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. Three workers shrank to two, and one of those two died in the move. The survivor got everything, the released worker exited with 0, and `status` said to start more.

## Cause
`JoinsAndLeaves.rehome` and `fillVacancies` take only spares, and never a worker that is leaving.

## Test
`MisleadingControlTest.alsoIfAWorkerThatWasToStayDiesInIt` is expected to fail. It passes if none dies.

## A way around it
Keep a spare, or start the released worker again.
