# T1. A deposed controller left a savepoint's pause standing

**Fixed.** Rank 3, outage.

## How it showed
Found by the simulator.
The simulator's `SAVED_ALARMS` seed 13 failed P5, once an unrelated change had shifted its timing. A stage stood still for 63 s after the faults had ended, and a savepoint of the quiet job failed.

## Cause
A controller paused the stage for a cut while commits were slow, so the pause had a long timeout. It was then deposed, and resumed nothing. The next leader's cut waited for that stage to drain.

## Fix
A worker ends the pauses that it has when an assignment comes from another controller, and when a request of another attempt comes. Ending a pause is always safe, since a cut counts only if its pauses held.

It costs one more attempt if a late request of an old attempt, which the worker has never seen, arrives in the middle of a new one.

It does not cover a lone controller that restarts at the same address. If no savepoint follows, its pause still lasts until the timeout, which is the failure timeout unless commits were slow.

## Test
`AbandonedCutTest`, whose two cases fail without the fix. Seed 13 passes with the fix on the commit that showed it.

## Attacked
By reading, and by 200 seeds each of `SAVED_ALARMS` and `STOPPED_ALARMS`. Ending a pause cannot make a wrong savepoint, and does not end a stop, which is kept apart.
The pause of a lone controller that restarts costs time only, and ends by itself. It was left as it is.
