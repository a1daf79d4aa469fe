# MV3. A worker that joined as the store returned was given ranges with a backlog, which stood still

**Fixed.** Rank 3, outage.

## How it showed
Found in an outside test of d85756c7. A second after the store's return, a plan moved two ranges whose owners had 500 MiB still to upload. They waited for 111 s.

## Cause
The autoscaler put its moves off during a backlog, but `JoinsAndLeaves` did not. The size of a range also left out its backlog.

## Fix
All four plans that only even out the load wait for the backlog: filling a vacancy, taking ranges back, dropping a surplus worker, and sharing with an idle one. A range's size includes its parked commits.

**Cost.** The job is short of a worker until the backlog is uploaded. The leader looks through its workers' problems once a tick, which for 320 workers is 320 lists that are usually empty.

## Test
`HungStoreTest.aWorkerThatJoinsGetsItsShareOnlyOnceTheBacklogIsUploaded`, with a planted bug.
