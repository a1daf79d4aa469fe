# KN26. Ownership did not switch at once

**Fixed.** In a rescale, old owners worked on for up to 2.8 s until their turns came, so ownership did not switch at once.

## How it showed
Listed in an outside reading of d85756c7. On real processes, new owners carried their shares after 2.5 to 3.2 s.

## Cause
Moves were made [in turns](../decisions/moves-in-turns.md), to spread a new owner's misses.

## Fix
Turns are gone, and shares are carried after 0.15 to 0.45 s. They were never logged, and field 800 of `Grant` is retired.
Under a leader of d85756c7, a newer worker skips that field and releases at once, which that leader allows. That follows from reading; the two builds were not run together.

## Cost
With one busy core a worker, a grow [adds 17 to 195 ms more to p99](../runs/with-and-without-turns.md), by the medians. The 500 ms were missed about as often: in 6 of 36 rescales, against 5 of 32.

## Test
`SwitchAtOnceTest.allRangesChangeHandsAtOnce` fails on 3c65c5910, where one range of four has changed hands after 100 ms.
`CostlyFailoverTest` and `ManyReturnsTest` had slow copies, which took no turns. They now see the handover that every job has.
