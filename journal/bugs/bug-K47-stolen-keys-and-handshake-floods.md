# K47. A stolen key cannot be revoked, and handshakes share a thread with heartbeats

**Fixed.** Rank 3, security hole.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
Both were found by reading. A test now confirms the first: a node hears a message over an old connection after it has stopped trusting that peer's authority.
The second is unproved. Four kinds of flood on the peer port with TLS got no worker fenced.

## Cause
A certificate is checked only in the handshake, and `MutualTls.renew` leaves connections open on purpose, since closing one tells its peer that this node has died. No revocation list is read.
Handshakes ran on the transport's one I/O thread.

## Fix
When an authority is removed, a node closes the connections whose peer it no longer trusts. So that this hits no sound node, a node whose own certificate comes from another authority first closes the connections that it dialled,
which its peers do not take for a death, and dials again. That costs a round of handshakes, and can lose the messages that were queued just then. A node of an older build does not dial again, and may be fenced once at the last step.

Revocation lists are still not read; replacing the authority is the way to shut out a key.

With TLS, a second thread now accepts connections and runs their handshakes. A `Handover` moves a connection to the I/O thread only once its peer has proved its membership, so nothing that a stranger does runs there.
Netty's delegated tasks would not have been enough, since BoringSSL signs and agrees on keys outside them. It costs a thread, and a peer that closes within a moment of its handshake can lose what it sent, as any message may be lost.
A flood still takes a core, and slows the handshakes of members that connect during it. A firewall remains the defence against that.

## Test
`MutualTlsTest.theHolderOfAStolenKeyIsNotHeardOnceItsAuthorityIsRemoved`, which was an expected failure before the fix, and `aChangeOfAuthorityInThreeStepsLooksLikeNobodysDeath`.
`aRenewalAdmitsTheNewAuthorityAndLeavesOpenConnectionsAlone` now keeps the old authority beside the new, as the documented steps do.
`aStrangersHandshakeHoldsUpNoMessageInEitherDirection` blocks one handshake for good, which stands for any flood.

## Attacked
A connection that was accepted at the moment of the renewal escaped the review: [Y6](bug-Y6-connection-during-a-renewal.md).

The handover was tried with 400 renewals, each within 1.5 ms of the end of a handshake. All 200 members were heard, and all 200 holders of the removed authority's key were cut off unheard.
In between, 400 members sent a message and closed at once, half of them with a reset. The node went on as before, and heard only one of those messages.
