# CO1. After a move, a timer fired twice

**Fixed.** Wrong answer.

## How it showed
Found in an outside test of 47b3386f1. Each reading of a meter set the same deadline again. After one rescale, 7 to 17 of 40,000 timers fired twice.

## Cause
A new owner's queue of prompt timers reads past the other queue's cells, and can stop exactly at a timer's name. If a call that had waited set that timer again when it was due, it fired from `JustDueTimers`, unknown to the queue. `RangeTimers.onFired` asked only whether a queue might have an *earlier* timer, and put the deletion of the cell off. The queue then read on, and found the cell.

## Fix
The question now includes the name itself, so such a cell is deleted at once. That also covers a horizon that `trim` has put on a name.

## Test
`DueTimersTest.aTimerThatIsSetAgainJustAfterItFellDueFiresOnce`, in which the old code fires 61 times for 60 timers.
