# Three failures of the shop job under operations

The shop job on Kafka 3.9 had passed one of four [full runs](operations-in-chaos.md) of the fault check. We had blamed the checker for one failure, and
could not explain the other two. All three were the engine's.

## A range that fell behind was starved
**What we saw.** Under overload the interval join's event time stood still for 140 s. We reproduced it at 500 events a second, and printed each range's offset
every five seconds. The joins' ranges "waited for their turn". One advanced 1,900 offsets in 94 s, while ranges of other stages on the job's workers kept up.
The join's watermark moved by 2 s in that time.

**The cause.** Ranges that keep up go first, and a range counts as behind from a lag of 4,096. Such a range was promised one turn of a millisecond every half second.
On a full worker the others took all the rest, so a range that had once crossed that line stayed behind it. We had guessed that commits' bytes were shared unfairly.
The first failure, under a slow follower, left no such trace, so we only infer that it had this cause: where a commit takes seconds, that rule gives one turn for each commit.

| option | |
| --- | --- |
| An equal share of time for every range | When all are behind this takes turns by the millisecond. That undoes [the order of reads](cost-of-an-event.md), which lets a commit hold many events of few keys. Not built. |
| Backlogs always go first in every third step | It would also delay the other ranges in the short catch-up after each move. Not built. |
| **The same, but only once a backlog's records have waited half a second** | Chosen. In `BacklogTest` the range that is behind gets 8,544 of 50,000 calls, where it got 256. |

This shares a worker's time, and adds none. A job that has too few cores still falls behind. One input of a join can also still get far ahead of the other, and the join then holds
the difference in its state. Holding the faster input back, as Flink's watermark alignment does, is not built.

## A savepoint waited for ever for a lost run
**What we saw.** After `lost-objects` the status named one lost run until the check gave up. We guessed at a race in the drill. But the run's range had landed from the store
in 567 ms, so the job did not need that run. A savepoint did. A second run failed in just the same way.

**The cause.** The savepoint was being cut when the store lost its runs, and the controller made no audit during a cut. In those 8 s the worker compacted a run of the
cut, and deleted its own copy. The savepoint then tried to copy it for ever. Its checkpoints were roots, so the job stayed unhealthy and collected no garbage.

Audits now go on during a cut, and a savepoint fails if it needs a lost run that no range has. We could have had workers keep every run from the cut until the copy instead.
That does not help once the worker's disk is gone, so the savepoint would still need a way to fail.

Reading this code showed a second hole. A worker deleted a compacted run at once, while its last commit that counted still named it. It now waits for the next.

## "Healthy" after 52 s without a result
**What we saw.** The results had stopped for a good reason: the storm killed the controllers three times and the workers as often, and no controller led for 41 s. The new leader
then started every range's stall clock from zero, and called the job healthy for 6 s.

| option | |
| --- | --- |
| Log each range's progress | A write to the control log for every range, every few seconds. |
| Call every range stalled until it moves | Each takeover would name ranges, and a cause, that are fine. |
| **Say that it has not seen every range make progress yet** | Chosen. It costs a job that is well a heartbeat or two of "unhealthy" at each takeover. |

## A purge of the control log, and a controller that dies
A leader writes its state again when it finds the log purged. If it dies first, the state may be gone. Only a second copy of every decision, written before the decision takes effect,
would close that gap. An older copy in the store would not do, since it could give out an epoch twice. We did not build that. The leader now looks four times as often, and
`PurgedControlLogTest` shows that a standby which had read the log covers the gap.

## Runs
All were on a 32-core machine that others shared, at a load average of 50 to 150. A full run has every operation, at 150 events a second.

| build | run | Kafka | seed | result |
| --- | --- | --- | --- | --- |
| before, `39cda15` | full | 3.9.2 | 4 | **Failed** in `lost-objects`, with a savepoint that never ended. We stopped it before its verdict. |
| before | `slow-follower`, 600 a second, four cores | 3.9.2 | 4 | **Failed**: not caught up 120 s after the storm. |
| before | `slow-follower`, 500 a second | 3.9.2 | 4 | **Failed** in the same way, with the starved ranges above. We stopped it before its verdict. |
| after | `slow-follower`, 500 a second | 3.9.2 | 4 | Passed, and caught up in 25 s. Its storm was not the same, since faults depend on timing. |
| `baa83cf` | full | 3.9.2 | 4 | Passed. |
| `baa83cf` | full | 4.4.0 | 2 | Passed. |
| `c7c3d43` | full | 3.9.2 | 4 | Passed. |
| `c7c3d43` | full | 3.9.2 | 5 | **Failed**: 378 results of the interval join had not come 120 s after the storm. No answer was wrong. |
| `c7c3d43` | `huge-record`, 900 a second, profiled | 3.9.2 | 5 | Passed. |

The last failure is open. The storm left one worker with 140 s of input. No range stood still for long, but the interval join was the last to catch up, about 50 s after the others
and a few seconds too late. The drills that follow a storm were therefore left out of that run. The profile of the next run was flat, so we know of no one thing that makes the join slow.

Under `default-compaction` the brokers roll a segment a second in every partition. One failed run went on for 13 minutes after that, and its brokers ran out of their 20,000 file descriptors.

## One range had each slow commit to itself
Seed 5 on 3.9.2 failed again at `094df9af`, in another place: under `slow-follower`, 4 results had not come after 120 s. No answer was wrong. We first suspected the savepoint that was being taken, but it had paused nothing.

Commits took about 6 s, and the check limits them to 128 KiB, so the job ran at a third of its input's rate. That alone would have cleared the backlog in time. But one range's turn can fill such a commit, and a worker had
a dozen ranges. Each waited many commits for its turn, in each of three stages, and whole topics were silent for 10 to 40 s at a time.

While commits take over half a second, a range of a job with several stages may now add only an equal share in a turn. In `BacklogTest`, all eight partitions then have results after five commits, where one had.
We did not put later stages first, since a worker whose later stages are fed by others could then starve its own input for good.
