# IW2. A restart with empty disks waited for workers that were all there

**Fixed.** After every machine had lost its disk, the leader waited five failure timeouts for a worker with a fuller one, although each former owner had joined again. No answer was wrong.

## How it showed
Seed 376 of `simulate --job ALARMS` gave its last results just after the check's limit. The restart took 18.6 s, of which 9.4 s were this wait, and idle partitions then waited their 45 s for senders. It has been shown only in the simulator.

## Fix
`Restarts` plans at once if the wanted number is there and includes the id of every owner. A leader that never saw those owners' terms does not know their ids, and waits as before.
Raising the check's limit was the other way, and would have left the needless wait.

## Test
That seed is among those of `SimulationTest`, but any change to the engine changes what it does. There is no scripted test yet.
