# TV2. After an outage of the store, a worker that outran its uploads never got help

**Fixed.** Spares stayed idle, and the job fell behind for good.

## How it showed
Found in an outside test of 3c65c5910. Each worker could upload 10 MB a second, and the job changed 12. One worker had it all when the store went away for 20 s. The others returned and stayed spares.
The autoscaler never grew such a job either (TV6), which d85756c7 shares.

## Cause
Moves that only even out the load [wait for every backlog](bug-MV3-joining-worker-is-given-a-backlog.md). Once the store was back, a worker could still park up to twice its smallest backlog. So one that outran its uploads kept a backlog for ever.

## Fix
A worker now reports when its backlog is endless: the store has taken half as much as it began with, and new changes have replaced over three quarters of that. Moves do not wait for such a backlog. An older leader skips the field, and waits as it did.

The first attempt lowered the limit by half of each upload, so that every backlog had to end. It passed in the simulator, and failed both real cases, one of them for 700 s. A full link probably makes the store look slow, which raises the limit again.

**Cost.** The ranges that move stand still until their backlog is uploaded. Each worker adds up its own ranges once more a tick, whatever the job's size.

## Test
`HungStoreTest.aWorkerThatOutrunsItsUploadsStillEndsItsBacklogAndGetsHelp` fails without the fix. The simulated store can now limit uploads.
