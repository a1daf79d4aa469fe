# K18. A busy worker hung if a call was parked inside `synchronized`

**Fixed.** Rank 3, outage.

## How it showed
Two events among 40,000 called a service inside `computeIfAbsent`. The worker hung until it exited, and a sound record was then blocked.

## Cause
Looking for monitors is slow, so a busy worker looked at only a sample of its suspensions.

## Fix
A worker now looks every time. A scan of the jars was not chosen, since the JDK too calls back with a monitor held.
Only a warm-up and the simulator still take samples. The examples have no locks, but get no exception, so that the benchmarks measure what any job gets.

**It costs 20 to 50 µs of the engine's thread for each wait** for state or a service, by the earlier measurement. A job therefore has about 20,000 to 50,000 waits a second on each worker at most,
and feels the misses after a move more. [The costs](cost-of-the-fixes.md) has the measurements.

## Test
`EventLoopTest.noCoroutineIsSuspendedWithAMonitorHoweverManyOthersAre` fails without the fix. Run again on real processes, all 40,002 results came with no restart.
