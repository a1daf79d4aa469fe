# TLS between nodes, and who counts as one

A node's port handed state to anybody and took orders from anybody. Closing it must not slow a move, nor blur the transport's
[hint that a peer is gone](transport.md).

**Netty's `SslHandler` on BoringSSL, not on the JDK.** One thread carries a node's first touches, its bulk transfer and its handshakes, so its CPU is
what counts. Two `TcpNetwork`s in one JVM, messages of 256 KiB, CPU of both ends' threads together; medians of three, on a shared machine, so only for finding the way:

| | in the clear | BoringSSL | JDK |
| --- | --- | --- | --- |
| ms a connection, of the first 500 | 0.8 | 3.4 | 6.7 |
| ms a connection, of the next 500 | 0.5 | 2.5 | 5.0 |
| s a GiB, over the first 256 MiB | 1.1 | 2.0 | 3.2 |
| s a GiB, after 2 GiB | 0.7 | 1.1 | 1.8 |

The JDK is the fallback where the library does not load. The warm-up drill runs over TLS too.

**A takeover's handshakes could fence healthy workers.** A controller that takes over 1,000 workers makes or accepts 2,000 connections on that one thread. We tried the
transport alone: 1,000 `TcpNetwork`s in one JVM sent heartbeats to one in another, which answered from the moment of its "claim". One run each, on one core of an overloaded
shared machine, so only for finding the way:

| `failure-timeout` | the controller | last first heard, s | allowed, s | longest gap after that, s |
| --- | --- | --- | --- | --- |
| 3 s | just started, in the clear | 0.8 | 6 | 1.0 |
| 3 s | a standby, TLS | 1.1 | 6 | 1.3 |
| 3 s | just started, TLS | **7.6** | 6 | 2.1 |
| 1.5 s | just started, in the clear | 0.3 | 3 | 0.4 |
| 1.5 s | a standby, TLS | 0.6 | 3 | 1.3 |
| 1.5 s | just started, TLS | **6.3** | 3 | 0.9 |

A standby does better because workers have already dialled it. A longer fixed grace would be wrong for some fleet, and slow every small job's failover. So `TakeoverGrace` waits
for as long as first contacts keep coming, and a closed connection still fences at once. That is tested in the simulator, not with real handshakes.
Accepted connections have [since got a thread of their own](../bugs/bug-K47-stolen-keys-and-handshake-floods.md) for their handshakes.

**A member name, not host names.** A pod's address is not known when its certificate is made, and the engine dials whatever a worker advertises. Trusting all
that the authority signs would be simplest, but with a company's authority every web server would be a node. So peers must share one `*.tidewater.internal` name.

**Only the peer's own act is still a hint.** `SslHandler` closes the channel itself after a failed or slow handshake, which looks like the peer
hanging up and could fence a worker that was merely busy. `Link` hears the handshake's event first and ends quietly. For the same reason a renewed certificate leaves open connections alone.

**Tokens, not client certificates, for HTTP.** Browsers, Prometheus and curl all send a header easily. A browser never adds it by itself, as it would a cookie or a
certificate, so there is nothing for another site to ride on. The loopback default has no token, and is why `OtherOrigins` exists.

**Kafka needed no TLS code**, because [our client](own-kafka-client.md) is built on Kafka's own channels. Two things came of testing it:
- Kafka's complaint about a malformed `sasl.jaas.config` quotes the word that it stumbled on, which for an unquoted password with a space is half the password. We replace the message.
- The test of re-authentication first failed with sessions of 800 ms, and looked like our bug. A broker allows a connection one re-authentication a second and closes it
  on the next, so no client could pass: beside each other for 7 s, Kafka's own producer with no retries lost 6 of 1,271 sends and ours 4 of 1,277. With 1.5 s, neither loses any.

What it costs the metering job is in [docs/security.md](../../docs/security.md#what-tls-costs).
