# N9. With `--insecure`, a web page can read keys and rescale

**Fixed.** Rank 3, security hole.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested the node's API, commands and defences.
A node had `--insecure --http 0.0.0.0:PORT`. With `Host` and `Origin` both `evil.example:PORT`, as a browser sends them after DNS rebinding, a read and a rescale were answered with 200. A node on loopback gave 403.

## Cause
`Defences.raise` uses `OtherOrigins.underAnyName()` there. Its reason, that a renamed page has no token, holds only with `--secrets`.

## Fix
Without secrets, a node answers only to addresses, `localhost`, and the names in `--http`, `--advertise` and the new `--http-name`. Whoever reaches an `--insecure` node by another name, such as a load balancer's, must now list it.

## Test
`DefencesTest.aTrustedNetworkDoesNotLetInAPageWhoseNameWasRebound`, which was an expected failure before the fix, and `aTrustedNetworkMayUseTheNamesThatTheNodeIsToldOf`.

## Attacked
The first reproduction now gets 403 for the read and for the rescale. Probes that came by name were refused too: [Y5](bug-Y5-probes-by-name-refused.md).
