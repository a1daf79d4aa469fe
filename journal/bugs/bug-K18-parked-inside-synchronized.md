# K18. A busy worker hung if a call was parked inside `synchronized`

**Fixed.** Rank 3, outage.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
Two events among 40,000 called a service inside `computeIfAbsent`. The worker hung until it exited, and a sound record was then blocked.

## Cause
Looking for monitors is slow, so a busy worker looked at only a sample of its suspensions.

## Fix
At each wait a worker now walks the stack's classes, the JDK's among them, and looks for monitors if any of those has `synchronized` in its code.
Only the simulator still takes samples alone. The examples have no locks, but get no exception, so that the benchmarks measure what any job gets.

**It costs about 2 µs of the engine's thread for each wait** for state or a service, and about 24 µs if a class on the stack has `synchronized` in it.
The first version of the fix looked every time, which made a start from a cold cache five times slower. [The costs](../runs/cost-of-the-fixes.md) has the measurements.

## Test
`EventLoopTest.noCoroutineIsSuspendedWithAMonitorHoweverManyOthersAre` fails without the fix, and `norWithAMonitorThatALibraryHoldsForCodeThatHasNone` covers a monitor of the JDK's. Run again on real processes with the first version, all 40,002 results came with no restart.

## Attacked
Monitors were held by a synchronized map, a `Hashtable`, a `Vector`, `ConcurrentHashMap.merge`, a method called by reflection, and 300 frames down, each among thousands of plain waits. None was suspended.
