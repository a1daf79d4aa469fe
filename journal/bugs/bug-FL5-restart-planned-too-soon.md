# FL5. A whole restart made its plan while most workers were still waiting to join

**Fixed.** Rank 3, outage. No answer is wrong.

## How it showed
In [the fault run with 2 TB](../runs/the-fleet-on-separate-machines.md#the-whole-under-faults), the first plan after a whole restart gave all keys to 10 of the 320 workers.
Nine more plans followed within 16 s, and the workers copied 365 of 1,940 GB. Some of that was for slow machines that were replaced afterwards.

## Cause
A restarted worker joins once its last term is closed. The spares' terms closed at once, and the others took half a minute, because all journals had had elections.
`Restarts` stopped waiting when nobody had joined for 7.5 s, although it was hearing 320 workers ask.

## Fix
That time does not count while more workers are asking than have joined. The limit of one minute stays, so a restart whose failovers take longer still makes several plans. [At 2 TB](../runs/where-the-time-goes.md#faults) it then made one plan.

## Test
`RestartsTest.itWaitsWhileMostWorkersAreHeldUpByTheirOwnFailovers`.
