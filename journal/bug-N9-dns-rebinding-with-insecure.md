# N9. With `--insecure`, a web page can read keys and rescale

**Open.** Rank 3, security hole. A web page in a browser that can reach a node with `--insecure` can read keys and give orders, by pointing its own name at that node. Use `--secrets` for any node beyond loopback.

## How it showed
A node had `--insecure --http 0.0.0.0:PORT`. With `Host` and `Origin` both `evil.example:PORT`, as a browser sends them after DNS rebinding, a read and a rescale were answered with 200. A node on loopback gave 403.

## Cause
`Defences.raise` uses `OtherOrigins.underAnyName()` there. Its reason, that a renamed page has no token, holds only with `--secrets`.

## Fix
Nothing has been tried yet. Without secrets, answer only to addresses, `localhost`, the hosts of `--http` and `--advertise`, and names that an option lists.

## Test
`DefencesTest.aTrustedNetworkDoesNotLetInAPageWhoseNameWasRebound` is expected to fail.
