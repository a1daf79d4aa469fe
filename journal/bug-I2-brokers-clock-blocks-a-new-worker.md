# I2. One broker's wrong clock stops a job with a time to live once a worker restarts

**Open.** Rank 3, outage. While the clock of the broker that leads a worker's journal is a second or more wrong, a worker that starts or rejoins blocks every call that uses a time to live in processing time, though its own clock is right. Keep the brokers' clocks set; the job goes on by itself, with the right results, once that clock is.

## How it showed
It was found in an attack on [K3](bug-K3-clock-jump-expires-state.md), in the simulator. The brokers' time went two seconds wrong, and the job went on. Then its worker was restarted, and gave no result until the clock was set.

## Cause
A term that has never seen the two clocks agree cannot tell which is wrong. `status` suggests stopping the worker, which helps only if its successor's journal is on another broker.

## Fix
Nothing has been tried. The block is what keeps the answer right. A third opinion would end it, such as the time of a broker that does not lead the journal.

## Test
`TimeUnderFaultsTest.aBrokersWrongClockDoesNotStopAWorkerThatRestarts`, in both directions. It also checks that the job goes on once the clock is set.
