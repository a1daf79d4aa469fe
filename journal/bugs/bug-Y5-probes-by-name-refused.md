# Y5. A node with `--insecure` refused probes that came by an unlisted name

**Fixed.** Rank 3, outage.

## How it showed
Found by a reviewer who attacked the fix of [N9](bug-N9-dns-rebinding-with-insecure.md).
It came with the fix for [N9](bug-N9-dns-rebinding-with-insecure.md). `/v1/health` and `/v1/ready` answered 403 under a name that the node had not been told of, such as a service's or a load balancer's.
So after an upgrade a supervisor could have restarted sound nodes over and over. The probes in `deploy/kubernetes` were not affected, since those nodes have secrets.

## Cause
`OtherOrigins` checked the name for every route, even those that need no token because they say nothing about the job's data.

## Fix
Those routes answer under any name. A page whose name was rebound can so learn that a node is there and whether it is well, which the refusal nearly told it already. Scrapes of `/metrics` still need a listed name.

## Test
`DefencesTest.aProbeMayComeByAnyName` fails without the fix.

## Attacked
With the fix taken out, its test failed. Under a foreign name, `..` in the path, plain or encoded, a doubled slash, a query that names an open route, an absolute URL and a `POST` to an open route all got no answer of 200.
