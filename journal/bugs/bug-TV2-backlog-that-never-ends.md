# TV2. After an outage of the store, a worker that outran its uploads never got help

**Fixed.** Spares stayed idle, and the job fell behind for good.

## How it showed
Found in an outside test of 3c65c5910. Each worker could upload 10 MB a second, and the job changed 12. One worker had it all when the store went away for 20 s. The others returned and stayed spares.
The autoscaler never grew such a job either (TV6), which d85756c7 shares.

## Cause
Moves that only even out the load [wait for every backlog](bug-MV3-joining-worker-is-given-a-backlog.md). Once the store was back, a worker could still park up to twice its smallest backlog. So one that outran its uploads kept a backlog for ever.

## Fix
The limit now also falls by half of all that is uploaded. A backlog so ends within four times its own upload time, whatever the load.
Parking nothing at all would end it sooner, but would stop processing until then.

**Cost.** A worker that uses over three quarters of its link is slowed to half of it while the backlog lasts. Each worker adds up its own ranges once more a tick, whatever the job's size.

## Test
`HungStoreTest.aWorkerThatOutrunsItsUploadsStillEndsItsBacklogAndGetsHelp` fails without the fix. The simulated store can now limit uploads.
