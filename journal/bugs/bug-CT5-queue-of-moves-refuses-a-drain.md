# CT5. The limit on waiting moves also refused `drain`

**Fixed.** A worker can be drained while rescales are refused for their queue.

## How it showed
Found by reading, and shown in the simulator. After a script had flapped between two sizes, the worker that held the moves up could not be drained.

## Cause
[MV5](bug-MV5-moves-queue-without-end.md)'s limit was the same for every order.

## Fix
Drains may queue eight more moves of the same keys. They are not exempt, since draining each new owner in turn would again queue without end.

**Cost.** A queue can be 40 long instead of 32, which at worst doubles its work.

## Test
`OvertakingOrdersTest.aWorkerCanBeDrainedAlthoughRescalesAreRefusedForTheirQueue` fails without the fix.
