# The transport: when to say that a peer is gone

The engine may act at once on `onDisconnect`, so a false hint can cost a needless failover. It also needs a connection that has gone
silent to be replaced in seconds, where TCP left alone backs off for minutes. These were decided by reasoning, not by measurement.

- **Only the peer's own act is a hint**: an end of stream, a reset or a refusal. A timeout, an unreachable network or a failed name
  lookup ends the connection quietly, and is left to the engine's own timeouts. For the same reason only the dialling end closes an idle connection.
- **`TCP_USER_TIMEOUT` (4 s), not acknowledgements of our own.** Those would be portable, but add wake-ups and a second failure detector.
  The price is Netty's native epoll; elsewhere a node falls back to NIO and warns. Linux also applies the timeout to a peer that
  reads nothing, so a loop that is stuck for 4 s loses the messages queued for it, which the port allows.
- **One inbox for each lane.** With one budget, a backlog of bulk transfer would pause the connections that carry first touches.

One mistake: the backlog's limit was first equal to the largest message, so one such message made a healthy peer look far behind,
and the next was dropped. The test of a 32 MiB message caught it.
