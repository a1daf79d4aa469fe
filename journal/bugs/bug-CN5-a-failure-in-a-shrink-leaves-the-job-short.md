# CN5. A failure in a shrink leaves the job short of workers, while a sound one leaves

**Fixed.** It takes a job with no spare.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. Three workers shrank to two, and one of those two died in the move. The survivor got everything, the released worker exited with 0, and `status` said to start more.

## Cause
`JoinsAndLeaves.rehome` and `fillVacancies` take only spares, and never a worker that is leaving.

## Fix
`Candidates.fillingVacancies` takes spares first, and then workers that a shrink has released. It leaves out those that an operator drained, or that are being replaced for slowness. A failover, a vacancy and a SIGTERM all use it.

## Test
`MisleadingControlTest.alsoIfAWorkerThatWasToStayDiesInIt`.
