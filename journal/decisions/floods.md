# Floods from callers with no token

**The problem.** A reviewer with no token opened HTTPS connections to a worker with a 512 MiB heap, and sent each 64 KB of a header that never ended.
The worker ran out of memory after about 2,100. The JDK's server allowed 4,096 connections, and each took about 250 KB of the engine's heap.

**The first guess** was to lower that number to fit the heap. But at its limit the JDK's server closes the *newest* connection. With 0.1, 6,000 connections that
sent nothing made 30 of 35 health probes fail, and Kubernetes restarts a node for that. A lower limit would have made this cheaper.

**The options.**
- Keep the JDK's server, and interrupt the oldest request from its executor. A connection that has sent nothing never reaches the executor, so the lock-out stays.
- Parse HTTP ourselves. That is the wrong code to write by hand on a port that anybody can reach.
- Netty's HTTP codec. A node loads Netty anyway, and the codec adds 0.9 MB of jars. We see each connection when it is accepted, and the peer port can use the same limit. We chose this.

**The rule** is in [security](../../docs/security.md#floods). The first draft closed a connection of the address that held the most *bytes*. A flood of silent
connections from many addresses would then always have picked the real caller, since only that had sent a handshake. It now goes by the number of connections, and then by age.

**The runs.** One run each, against workers with 512 MiB heaps on a heavily loaded machine. A probe made a new connection to `/v1/health` every 100 ms, from the
flood's own address, which is the worst case.

| flood | 0.1.0 | now |
| --- | --- | --- |
| 4,000 unfinished headers of 64 KB | the worker died | none of 242 probes failed; resident memory grew by 73 MB |
| 6,000 silent connections | 30 of 35 probes failed | none of 27 |
| 4,500 connections left open after a probe's request | 31 of 218 failed | none of 252 |
| 15,000 unfinished handshakes on the peer port | resident memory grew by 872 MB | it grew by 31 MB |
| 4,000 unfinished request lines, and 4,000 unfinished bodies | not run | none of 463 failed |
| 15,000 unfinished handshakes on the HTTP port, in 3 s | not run | 3 of 39 failed |

The last row shows the limit of the rule: a caller that shares the flood's address can be pushed out by newer connections.

The peer port had the same hole outside the heap, where it would have met a container's limit instead. Request bodies did not, since only 4 KiB of one was ever kept.
We have not measured reads per second, or the time that a node takes to start, with the new server.
