# Y4. A worker that alone cannot read its input keeps its ranges

**Open.** Rank 3, outage. A worker that is cut from the broker that leads its input, but reaches those of its journal and its outputs, keeps its ranges, and they give no results until the cut is mended. Drain the worker that `status` names with "cannot read".

## How it showed
It was found in an attack on [F8](bug-F8-work-for-a-worker-that-is-cut-off.md), in the simulator. After three minutes the worker still had its ranges beside four spares. No answer was wrong, and it caught up when the cut ended.

## Cause
The leader fences a worker that cannot commit or publish while the leader itself gets through. Nothing does the same for reads. A spare reads no input, so it cannot know that it would fare no better.

## Fix
Nothing has been tried yet. A worker could name the partitions that it cannot read, as it names stuck outputs, and the leader could fence it if its own probes of them succeed.
The worker must then go on probing them as a spare, as it does its disk, or it would get the same ranges back. Without the leader's probe, an input that is offline for all would cause one failover after another.

## Test
`UnreachableInputTest`.
