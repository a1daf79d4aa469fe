# Z1. A stranger could copy logs from brokers, or give them forged ones

**Fixed.** Rank 2, security hole.

## How it showed
Found by a reviewer who attacked the fix of [B1](bug-B1-emptied-last-leader.md).
Three `tidewater broker`s demanded certificates of their clients. While one was down, a stranger listened on its controller port. The others called it, and sent a partition's records for its topic id.
It was found in an attack on [B1](bug-B1-emptied-last-leader.md). The same calls go to a fenced broker's port for clients, and a broker that waits there took a log from whoever called.

## Cause
The calls between a `Witness` and a waiting node asked only for the cluster's id, which is no secret.

## Fix
With `--peer-secret FILE`, all that follows the greeting is encrypted with AES-GCM. Each direction of each call has its own key, made from the secret and a random number from either end.
So a stranger can neither ask, answer, replay nor listen in. A challenge alone would not do, since a stranger on one port could pass the call on to a broker that waits on another.

**Cost.** Several voters with an authorizer, or with a listener that is not `PLAINTEXT`, refuse to start without the option. A broker with it and one without cannot copy from each other, so add it with ordinary restarts, one at a time.
A cluster that lets any client read everything needs no secret, and its calls are unchanged.

**Not covered.** Kafka's own quorum is still in the clear, and whoever reaches a running controller's port can change the cluster. [Those ports need a firewall](../../docs/security.md).

## Test
`PeerSecretTest`. Its `aStrangerIsGivenNothing` gets the log from a witness that has no secret, as all were before. `chaos --tls` runs its brokers with the option.

## Attacked
The framing was read, and nothing broke. Each key serves one direction of one call, frames cannot be reordered or dropped, and an end of the wire is an error.
While the option is being added, a waiting broker without it takes a caller's random number for an id. It asks only the voters and replicas that it knows, so that is harmless.
With the secret ignored, two tests of `PeerSecretTest` failed. A caller that had the secret but spoke as a witness, as a call that is sent back would, was given nothing.
