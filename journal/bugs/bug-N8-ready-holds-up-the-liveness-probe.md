# N8. Callers with no token can make a worker with slow calls fail its liveness probe

**Fixed.** Rank 2, security hole.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested the node's API, commands and defences.
A job took 300 ms a call, and forty callers with no token asked for `/v1/ready`, 188 times in 40 s. Five probes of `/v1/health` in a row ran into their timeout of 5 s. When the same callers asked for `/v1/health`, each probe took under 0.1 s.

## Cause
`/v1/ready` is an `OPEN` route, which runs on the port's one I/O thread and must not block. But `Node.work` gives it `Monitor.hasJoined`, which waits up to two seconds for the engine's thread.

## Fix
`Monitor.hasJoined` reads a volatile field of the worker and the age of the last unanswered probe of the engine, and never waits. A worker whose engine has left a probe unanswered for two seconds is still not ready,
but the first request after the engine got stuck is answered with 200.

## Test
`ProbesTest`, which was an expected failure before the fix. `MonitorTest` checks that a stuck worker is not ready.
On real processes, with forty callers of `/v1/ready`, each liveness probe now took 0.11 s at most.

## Attacked
By reading, nothing that an open route calls waits for the engine. Nothing broke.
With `hasJoined` waiting for the engine again, `ProbesTest` failed. It passed with 200 requests for `/v1/ready` sent at once on one connection.
