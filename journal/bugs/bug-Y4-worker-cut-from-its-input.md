# Y4. A worker that alone cannot read its input keeps its ranges

**Fixed.** Rank 3, outage.

## How it showed
It was found by a reviewer, in an attack on [F8](bug-F8-work-for-a-worker-that-is-cut-off.md), in the simulator. After three minutes the worker still had its ranges beside four spares. No answer was wrong, and it caught up when the cut ended.

## Cause
The leader fences a worker that cannot commit or publish while the leader itself gets through. Nothing does the same for reads. A spare reads no input, so it cannot know that it would fare no better.

## Fix
A worker probes each input partition that it has failed to read, and reports those that it does not get through to. It goes on doing so after its term has ended (`UnreachedInputs`).
While the leader's own probe of such a partition succeeds, that counts as a fault of the worker's, like a [full disk](bug-K43-sick-worker-keeps-its-ranges.md). So it is fenced after twenty failure timeouts if another worker is well, and is given no ranges until the cut is mended. `status` says why.

It costs a failover, and adds a field to the report. An input that the leader cannot reach either counts as offline for all, and nobody is fenced. A spare that has never read the input cannot know that it is cut off too, and is then replaced in its turn, after a longer pause.

## Test
`UnreachableInputTest.aWorkerThatAloneCannotReadItsInputGivesItsRangesToASpare` was an expected failure. It now also checks that there is just one failover. Its neighbour has an input that is offline for all.

## Attacked
In the simulator, every worker and spare was cut from the input for ten minutes while the leader reached it. That cost at most five failovers, and every result came afterwards.
On real processes, six orderly restarts and three kills of the three brokers fenced no worker.
