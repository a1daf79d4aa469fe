# Failures of the shop job under operations

The shop job on Kafka 3.9 had passed one of four [full runs](../decisions/operations-in-chaos.md) of the fault check. We had blamed the checker for one failure, and
could not explain the other two. All three were the engine's. Later runs found more, and [the last table](#runs-of-020-snapshot) has the latest.

## A range that fell behind was starved
**What we saw.** Under overload the interval join's event time stood still for 140 s. We reproduced it at 500 events a second, and printed each range's offset
every five seconds. The joins' ranges "waited for their turn". One advanced 1,900 offsets in 94 s, while ranges of other stages on the job's workers kept up.
The join's watermark moved by 2 s in that time.

**The cause.** Ranges that keep up go first, and a range counts as behind from a lag of 4,096. Such a range was promised one turn of a millisecond every half second.
On a full worker the others took all the rest, so a range that had once crossed that line stayed behind it. We had guessed that commits' bytes were shared unfairly.
The first failure, under a slow follower, left no such trace, so we only infer that it had this cause: where a commit takes seconds, that rule gives one turn for each commit.

| option | |
| --- | --- |
| An equal share of time for every range | When all are behind this takes turns by the millisecond. That undoes [the order of reads](../decisions/cost-of-an-event.md), which lets a commit hold many events of few keys. Not built. |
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

The last failure has not come again, and has no fix of its own. The storm left one worker with 140 s of input. No range stood still for long, but the interval join was the last to catch up, about 50 s after the others
and a few seconds too late. The drills that follow a storm were therefore left out of that run. The profile of the next run was flat, so we know of no one thing that makes the join slow.

Under `default-compaction` the brokers roll a segment a second in every partition. One failed run went on for 13 minutes after that, and its brokers ran out of their 20,000 file descriptors.

## One range had each slow commit to itself
Seed 5 on 3.9.2 failed again at `094df9af`, in another place: under `slow-follower`, 4 results had not come after 120 s. No answer was wrong. We first suspected the savepoint that was being taken, but it had paused nothing.

Commits took about 6 s, and the check limits them to 128 KiB, so the job ran at a third of its input's rate. That alone would have cleared the backlog in time. But one range's turn can fill such a commit, and a worker had
a dozen ranges. Each waited many commits for its turn, in each of three stages, and whole topics were silent for 10 to 40 s at a time.

While commits take over half a second, a range of a job with several stages may now add only an equal share in a turn. In `BacklogTest`, all eight partitions then have results after five commits, where one had.
We did not put later stages first, since a worker whose later stages are fed by others could then starve its own input for good.

## Sharing was not enough
At `40240f7`, which shares slow commits, the shop job failed under `slow-follower` in both of two runs: 1,263 and 1,519 results had not come after 120 s. No answer was wrong.
Our estimate of a third of the input's rate was too high. In the second run one worker had all 24 ranges, and its first stage went at about a sixth. The later stages, which need the same commits, went slower still.
A worker has one commit in flight, so it could do 128 KiB of work in 6 s however that was shared.

| option | |
| --- | --- |
| Later stages first, and the oldest input first | It wastes nothing on newer input, but adds no room. By our estimate the ten seconds of input that the check waits for would still fill most of its twenty commits. Not built. |
| Several commits in flight | It would help at every size, but fencing rests on knowing each commit's offset. Not built. |
| **Larger commits while they are slow** | Chosen. A slow follower delays a write whatever its size. In a short run with one worker, the check's results came in 38 s. |

`CommitRoom` doubles the limit after each commit that takes over half a second, up to eight times. It halves it when a commit takes over twice as long as one of the usual size, since the link is then
what is slow. Under a quota it never grows. One append bounds it to 3 MiB, so **with the default of 2 MiB the gain is only a half**; the check's small setting gains eightfold.

## A pause that outlasted its quota
In the same run on 4.4.0, `quota` came just after the job had caught up. Kafka charges a new quota for the ten seconds before it was set, and so asked for a pause of 211 s. The quota was lifted after 20 s,
but a broker does not take a pause back, and we kept it. We had seen 189 s [before](../decisions/operations-in-chaos.md#the-first-full-runs), and had blamed the check's choice of quota.

A node now keeps at most 30 s of a pause, and then tries on a new connection. Release 0.1 [evaded quotas](../decisions/slow-brokers-and-quotas.md) by reconnecting, so the time doubles whenever the broker asks for more again.
In `LiftedQuotaIT` a pause of minutes ends after 30 s.

## Small batches behind a slow follower
Metering on 3.9.2, seed 7, failed under `slow-follower` for another reason. `small-batches` had left the output taking 17 results in a batch, and each batch took 5 s. A partition takes a producer's batches one at a time,
so it got 3.4 results a second where the job made about 100. They came steadily, none was wrong, and `status` named the outputs as the cause once the worker had to wait.

The journal's broker seems to have been the slow follower itself, so that commits stayed quick: nearly every event had a result of its own, and the 440 that came were of only 130 keys. Larger commits do nothing for this.

With larger commits, the shop's seed 5 met the same limit. Its `stock` output took 57 results in a batch, the workers waited for their outputs for much of the second minute, and 32 results were late.

**The control.** We ran Kafka 4.4's own producer inside a run of the check on 3.9.2, behind its slow follower, with the records and limits of those two failures. It was idempotent, with `acks=all`, five requests in flight and
`batch.size` at the topic's limit. It first wrote up to 20,000 records at full speed, to learn their compression ratio, and then had a backlog on one partition for 70 s. Each figure is from one run.

| | metering's results, limit 2,480: in a batch | a second | the shop's `stock`, limit 4,892: in a batch | a second |
| --- | --- | --- | --- | --- |
| Tidewater, in the runs that failed | 17 | 3.4 | 57 | |
| Kafka's producer, no compression | 17 | 2.9 | 58 | 11.5 |
| LZ4 | 29 | 4.9 | 74 | 14.8 |
| gzip | 31 | 5.3 | 123 | 24.5 |
| zstd | 33 | 6.7 | 103 | 17.5 |

Five requests in flight gain nothing, since a broker serves a connection's requests one at a time: every producer got one batch in 5 to 6 s. But one that compresses got twice as much through as we did.
So the engine was at fault, and the check stays as it is. We found three causes.

1. **Batches were cut by their plain size**, and the broker judges their compressed size. While a partition's answers take over half a second, `BatchSizer` now measures a few cuts under gzip and sends the largest that fits.
   It measures on the engine's thread, so it stops at 128 KiB of records. If a topic refuses such a batch, as one with a `compression.type` of its own may, it gets plain ones again.
2. **A partition stood idle between batches.** A batch needs [evidence](../decisions/outputs-without-evidence.md) that is under ten seconds old, and only a commit with outputs for that very partition renewed it. Otherwise the publisher searched the
   partition and waited for a commit, and we saw gaps of 12 s. Records that were never sent now go on the word of any commit.
3. **A batch could wait a whole answer's time for a connection.** A freed connection was taken before the partitions that it had served could send again. After a slow answer, the next request now waits 50 ms for them.

**The result.** The check meets this case only by chance, since it depends on which broker leads what. So we set it up by hand in a short run of metering: a limit of 2,480, and the slow follower leading the input and the journal
but no partition of the results. The old build got 17 results in a batch, and **failed** with 226 meters lacking results. The new one got about 72, which is 13 a second on the slowest partition and twice the best control, and passed in 71 s.
The control's compressed batches were not full either, since Kafka's producer goes by an estimated ratio.

| option | why it is not built |
| --- | --- |
| Fill batches by their size under LZ4 | The control gained 1.3 and 1.7 times by it, and metering needed three. |
| Several batches of a partition in flight, on several connections | They could overtake each other, and a broker that has forgotten the producer takes any sequence. |
| A request for each partition, so that a quick one never waits for a slow one in the same request | It needs a connection for each, just when the brokers are slow. Kafka's producer shares its requests too. |
| Commit seldom while an output is slow, so that a key's later results replace its earlier ones | Fresh reads wait for commits, and one slow partition would delay all the others. It does nothing for outputs that append. |
| Let the check allow for what a partition can take | It would have hidden all three causes. |

## A leader that was deposed behind a slow follower
In that run of the shop's seed 5 a standby took over, though [a slow Kafka should depose none](../../docs/faults.md#slow-brokers-and-quotas). The brokers' logs showed why. The control log had been quick for 25 s, presumably since the slow
follower had dropped out of its in-sync replicas, while one journal partition was still slow. The leader's last control record and a probe of that journal had the same stamp, to the millisecond, so we take it that they left in one request.
A request is answered when its slowest partition is. The leader wrote nothing for 3.9 s, and the standby's three probes got in at once.

The control log now has connections of its own. In `SlowFollowerIT` a write to it no longer waits for a slow journal on the same broker.

## Runs of 0.2.0-SNAPSHOT
Each had every operation, on 32 shared cores at a load average of 30 to 130. The shop had 150 events a second, and metering 300.

    ./tidewater chaos --operations --job shop --kafka 3.9 --seed 5 --rate 150 --meters 500 --partitions 3 \
        --min-workers 1 --max-workers 3 --controllers 2 --reads 50 --duration 4m

| build | job | Kafka | seed | result |
| --- | --- | --- | --- | --- |
| `40240f7` | shop | 3.9.2 | 5 | **Failed** under `slow-follower`. Later all three brokers [ran out of file descriptors](changed-tests.md#default-compaction-rolls-only-compacted-topics), and we stopped it before its verdict. |
| `40240f7` | shop | 4.4.0 | 6 | **Failed** under `slow-follower`, and after `quota`. The store's files had not levelled off either (P7), perhaps since the job was paused until the end; we did not look further. No answer was wrong. |
| `40240f7` | metering | 3.9.2 | 7 | **Failed** under `slow-follower`, with small batches. No answer was wrong. |
| with both fixes | shop: one worker, and only `slow-follower`, `small-batches` and `quota` | 4.4.0 | 6 | Passed. |
| with both fixes | shop | 4.4.0 | 6 | Passed. Under `slow-follower` its results came in 25 s. |
| with both fixes | shop | 3.9.2 | 5 | **Failed** under `slow-follower`, with small batches: 32 results had not come. Every other check held. |
| with both fixes | metering | 4.4.0 | 8 | Passed. |
| `d8283fe` | shop | 3.9.2 | 5 | Passed. Under `slow-follower` its results came in 34 s, and no standby took over. |
| `d8283fe` | metering | 3.9.2 | 7 | Passed. Under `slow-follower` its results came in 6 s, but only a few were due, so this run says little about small batches. |

The check waits for the results of the input that its own consumer has read ten seconds into the drill. If the input's partitions are slow too, that can be very little. The last run seems to have been such a case.

Shop on 4.4.0 with seed 9 passed at `a48038d`, which has all of these changes.
