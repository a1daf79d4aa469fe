# MV5. Orders that came while a worker could not hand over queued moves without end

**Fixed.** Rank 3, outage.

## How it showed
Found by the developers. One seed of `HANGS` ran for so long that a whole run of CI failed. Our first guess was a fix of that day. But seeds 51 to 60 did not end within their 200 s on d85756c7's engine either, so the fixes had only shifted the dice.

## Cause
While a worker is in one slow call, it is neither fenced nor able to release a range. Each order added another epoch to the queue of those keys. Keys pass through every planned epoch in turn. Each step sends new assignments, in which every grant lists all earlier epochs. So the work grew with about the cube of the queue, and nothing bounded the queue. A script that flaps between two sizes could do the same to a real controller.

## Fix
An order is refused while any key has 32 epochs waiting behind its open one. The refusal changes nothing, and says to try again. Failovers are never refused.

Skipping the epochs that never began would need no refusal, but it changes how epochs close, which every model rests on. It was not tried.

**Cost.** One pass over the epochs for each order. The ten seeds now pass in about three minutes on three cores, most of it in seed 53, whose operator keeps the queue full.

## Test
`OvertakingOrdersTest.movesDoNotQueueWithoutEndBehindAWorkerThatCannotHandOver`, with a planted bug.
