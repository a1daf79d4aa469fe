# K65. The simulator's seed 10611728 does not catch up within its minute

**Open.** Rank 3, broken promise. A range that writes far more than its worker's cache can hold catches up slowly, so that the simulator's seed 10611728, with 2 KB of cache, misses its minute. Leave `cache-bytes` at its default.

## How it showed
At `6bfbb9f`, `./tidewater simulate --seed 10611728` ends with "P5: waiting for the job to catch up: a range is not at rest", with a lag of 565. An earlier build needed 58.8 s of the 60. A later one still misses it, with a lag of 30, while its range waits for memory and keeps committing. No answer was wrong.
The same minute can hide a stall of 30 s in other seeds, since the simulator does not bound the wait of a single result.

## Cause
[A range can write only twice its cache in the time of one flush](overlapping-flushes.md). We did not find which commit pushed the seed over.

## Fix
Nothing has been tried yet. Free pages once their run is on the local disk. Also bound the longest wait of a result in the simulator.

## Test
`LateSeedTest` runs the seed, and is allowed to fail in this way only. It is not required to fail, because any change to the engine's timing gives the seed another course, and so may hide the bug without mending it.
