# N8. Callers with no token can make a worker with slow calls fail its liveness probe

**Open.** Rank 2, security hole. Anybody who reaches the HTTP port of a worker with slow calls can hold up its other requests by asking for `/v1/ready`, until its liveness probe fails and it is restarted. Let only trusted callers reach that port.

## How it showed
A job took 300 ms a call, and forty callers with no token asked for `/v1/ready`, 188 times in 40 s. Five probes of `/v1/health` in a row ran into their timeout of 5 s. When the same callers asked for `/v1/health`, each probe took under 0.1 s.

## Cause
`/v1/ready` is an `OPEN` route, which runs on the port's one I/O thread and must not block. But `Node.work` gives it `Monitor.hasJoined`, which waits up to two seconds for the engine's thread.

## Fix
Nothing has been tried yet. Answer from a volatile flag that the engine's thread keeps up to date.

## Test
`ProbesTest` is expected to fail: one caller of `/v1/ready` holds up a probe for two seconds. It wires the server to the monitor as `Node.work` does, so a fix that changes that wiring must change the test's too.
