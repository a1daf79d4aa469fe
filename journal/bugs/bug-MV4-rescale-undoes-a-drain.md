# MV4. A rescale undid a drain that had been confirmed

**Fixed.** Rank 4, broken promise.

## How it showed
Found in an outside test of d85756c7. `drain` was answered with 200, and `rescale 2` followed 3 s later. The drained worker became active again, while a spare stayed idle.

## Cause
A rescale prefers a leaving worker to a spare, since that has state. Nothing recorded why a worker was leaving.

## Fix
From feature level 2 a plan lists the workers that an operator has drained, and neither a rescale nor a policy calls them back. Ranges that have nowhere else to go still do. This changes which plan is chosen, and no rule of the protocol, so no model changed.

**Cost.** Such a rescale moves state to a spare that the drained worker still had, or waits for a worker to join.

## Test
`OvertakingOrdersTest.aRescaleTakesASpareAndNotTheWorkerThatIsBeingDrainedEvenUnderANewLeader`, with a planted bug.
