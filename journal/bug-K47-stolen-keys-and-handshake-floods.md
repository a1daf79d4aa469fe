# K47. A stolen key cannot be revoked, and handshakes share a thread with heartbeats

**Open.** Rank 3, security hole. The holder of a stolen node key keeps its open connections after the authority is replaced, and a flood of handshakes on `--listen` may get healthy workers fenced. Restart every node after replacing the authority, and put a firewall before that port.

## How it showed
Both were found by reading. A test now confirms the first: a node hears a message over an old connection after it has stopped trusting that peer's authority.
The second is unproved. Four kinds of flood on the peer port with TLS got no worker fenced.

## Cause
A certificate is checked only in the handshake, and `MutualTls.renew` leaves connections open on purpose, since closing one tells its peer that this node has died. No revocation list is read.
Handshakes run on the transport's one I/O thread.

## Fix
Nothing has been tried yet. On a renewal, close only the connections whose certificate is no longer trusted, and read a revocation list. Move handshakes to other threads, and limit their rate.

## Test
`MutualTlsTest.theHolderOfAStolenKeyIsNotHeardOnceItsAuthorityIsRemoved` is expected to fail. The test before it requires the present behaviour, so a fix must give that one both authorities.
The flood has no test, since whether it fences anybody depends on the machine.
