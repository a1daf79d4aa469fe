# FL2. When many links to the brokers are slow, workers are fenced in vain

**Open.** Rank 3, broken promise. No answer is wrong.

## How it showed
In [the run with 2 TB](../runs/the-fleet-on-separate-machines.md#under-load), round trips to 16 of 24 brokers were slow for two minutes, and so was a relay that uses no worker.
The job fenced 48 workers because each reached some broker late, 15 of them for the same broker. Each failover moved about 9 GiB, and the job's p99 was about twice the relay's.

## Cause
`PeerComparison` blames a worker for a slow round trip if the controller's own to that broker is four times as fast. That is one witness, on another path.
`slow-workers-percent` limits how many are out together, but they come back after 9 s, and others take their places. We have not shown that this is all of it.

## Fix
None has been tried. The controller could move nothing while several workers complain of the same broker, or while more than a few complain of any.

## Test
There is none yet. The simulator slows a broker for everybody, or a machine's every link. It needs a fault that slows some of the links to many brokers, and spares the controller's.
