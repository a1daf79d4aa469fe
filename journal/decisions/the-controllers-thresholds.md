# The controller's thresholds, in one place

These are the exact rules by which the controller scaled, balanced and left slow machines at `47b3386f1`. They stood in the manual, where they hid the few things that an operator has to do.
The reasons are in [autoscaling](autoscaling.md), [plans by demand](plans-by-demand.md), [what a plan may move](what-a-plan-may-move.md), [restarts](restarts.md), [slow workers](slow-workers.md) and [slow brokers](slow-brokers-and-quotas.md).

## The schedule and the load policy
- It ignores a jump of the controller's clock that the brokers' do not make. If a wrong clock does bring an entry early, that is undone once the clock is set.
- It **grows** when the load has been 10% above that for most of a minute, to a size that also clears any backlog in five minutes.
- It **shrinks** when the peak of the last five minutes is 15% under, and by half at most. Each shrink that has to be undone soon doubles that wait, up to
  160 minutes. `--scaling-window` changes the minute, and the other times with it.
- It **never shrinks a job that is behind, or that it cannot see**. The five minutes begin again while a range is blocked, a record has waited for a minute, or state is moving.
  They begin 45 s after an input was last out of reach or a worker could not commit, since senders need that long to come back.
- It **does not grow for lag that workers cannot clear**: that of a blocked range, behind an open transaction, or waiting for a table, Kafka or the store. One hot key gets one worker.
- Workers that wait for state or for a service can be full while they are hardly busy. The policy then doubles the job at most, and stops if that gains nothing. It comes back down in small steps, and may fall behind briefly before it finds the limit again.
- A size set by hand lasts a minute if it is too small, and until the next shrink if it is too large.

The job is sized so that its workers are about 70% busy, which leaves room for a move or a failover. For each stage, the policy multiplies the events that arrive by the time that they
take. So it follows a slower release as it follows a peak. A later stage counts what it will get once the earlier ones keep up.

A `rescale` may overtake another. Ranges then go back to the workers that still have their state. If the two came within ten seconds,
released workers stay for ten seconds more, in case a third order wants them back. A rescale does not call back a worker that you have drained.
While a worker cannot hand its ranges over, up to 32 moves of the same keys can wait for it. Further orders are refused until they begin.

Give each worker its `--zone`, and its `--machine` if several share one. When `rescale` or a failover has a choice of workers, it spreads the job evenly
over zones and then over machines. A failover passes over spares near the worker that failed, since they may be gone too. A schedule or the load policy
still goes by ids.

A rescale or a rebalance gives a worker no more state than its disk has room for, as long as other workers can take the rest with at most 13% more than the mean load.

## Hot ranges
Plans go by the events that arrive for each range, and count an event as several where it plainly costs more than others. A rescale uses
the load of the last two minutes, so a passing burst does not skew it.

The controller also cuts ranges where their load is, and spreads the parts, in a plan called `spread hot ranges`. It leaves out the workers that are
sending or receiving state, or were in the last ten seconds. While half of the workers are, it waits.

| when a worker has | for |
| --- | --- |
| 25% more than the mean load, and over 1,000 events/s | a minute |
| two seconds of work waiting, which it will not soon clear, and 15% more than the mean load | 4 s |
| a range with a second of work waiting, and in it a key with half of a mean worker's load | no time, and even in a move |

A hot key gets a range of its own, so that its neighbours do not wait behind it, and `status` names it. A later plan joins that range to its neighbours again once the key has cooled.

Such a plan takes keys only from those workers, and gives none to a worker that has a backlog. It begins with the keys that have the most load for their size.

The more state a move has, the longer the trouble must have lasted. A worker that is behind is relieved once it has been behind for half as long as the move would take, counted at
50 MB/s or at the transfer rate that you set. So 6 GB move after a minute. Its takers must have had no backlog for about as long.
Only hot keys and other small pieces move while its backlog is shrinking or it is still getting faster. Its backlog does not count as load, so workers that get equal events keep their keys.
A worker that is busy but not behind must wait four times as long.

A rescale of a job that is behind is made as even as it can be, backlog included, if the same rule allows the extra state that this moves.
A plan that drains or replaces workers moves little more than those workers hold or get, however uneven the others are.

A key with over half of a worker's share gets a range of its own, so that it holds up no other key. In a stage with timers or a join, that range is a 64th of a partition.
One key cannot be spread, so after a plan that gains nothing the controller waits four times as long.
`--leave-hot-ranges` turns these plans off, which you want if you place ranges by hand.

In a job of several stages, each worker gets its share of every stage, as long as each stage has at least as many partitions as there are workers.

## Drains and restarts
On SIGTERM or Ctrl-C a worker goes on working, and tells the controller. The controller waits 1.5 s for more (10 s at most), and moves
the ranges of them all in one plan: to spares if there are any, and otherwise to the rest. Each exits with 0 when its state has landed.

**Keep each worker's directory across restarts.** A worker that joins says which files it has, and plans give it the ranges that use them.
If it is back while others are still fetching over 128 MiB of its state from the store, it gets its ranges at once, and no others move. That happens only once in ten minutes.
After a restart of the whole job, the controller makes one plan. It waits for workers that are joining, and for the disks of a large state,
until none has come for 7.5 s. It waits on while most are held up by their own failovers, but for a minute at most.

## Working sets
A worker saves a range's set as soon as it has none, and again when keys have come into use or moved on. The more keys are lacking, the sooner it does so, but at most every `snapshot-age`.
While a set is missing or lacks more than one key in 32, `status` says that a failover would be slow, and `ranges_lacking_working_set` is above 0. That is usual for a minute or two after a restore.
If it lasts, the job uses more keys than `cache-bytes` holds. A range with under 8 MiB of entries needs no set, and nor does one that uses a third of its entries.

## Slow machines
Every worker checks its machine four times a second. The checks cost the same at any load, so a hot key or a backlog does not fail them.

| check | fails at | during a move |
| --- | --- | --- |
| the time in which the engine cannot run, less the processor time that its own process uses | 60% | 80% |
| one tiny read and one tiny write on its disk | 75 ms | 450 ms |
| its quickest round trip to each broker that it uses, or the stall of a ping whose packet was lost | 100 ms | 600 ms |

The controller fences a worker that keeps failing a check, if it is four times worse than its peers, and its events are late while theirs are not.

**Other nodes are witnesses for a slow link.** Nothing moves, and `status` names the broker, if the controller finds that broker slow too, or most workers do, or three machines have within 12 s.
The same holds if more than three machines, and more than 3% of the fleet, have found any broker slow. A stall that the controller saw too excuses a worker only until it has reached that broker again.

**The harm must outweigh the failover.** A worker with little state is left at once. With 10 GB or more, the job first bears this much:

| situation | a full stall | waits of 600 ms |
| --- | --- | --- |
| the fleet has been calm for ten minutes | 1.3 s | 6 s |
| one worker was left, and its trouble passed by itself | 2.2 s | 45 s |
| two or more were | 3.9 s | 6 min |
| the worker is giving or taking state, in a calm fleet | 3.2 s | 3 min |

A process of that size which only pauses, as in a long collection, gets up to 3.5 s. A lower `latency-objective` shortens all these times.

**The job stops if leaving does not help.** Until a slow worker's ranges have landed elsewhere and are on time, the next worker is borne with for twice as long.
It also counts against `slow-workers-percent` until then, for ten minutes at most. Ranges that make a second machine slow in the same way stay there for ten minutes.

A worker that was left is **on probation**, by its id. It stays a spare until it has passed its checks for 9 s, or for twice as long as its state takes to move.
That time doubles with each relapse, up to 144 s. It counts against `slow-workers-percent` meanwhile. A new leader knows none of this history, and judges afresh.

A worker that is fenced for silence while its process lives is given ranges again at once the first time. If that happens again within two hours, it goes on probation too.
A restart does not count, nor does a silence that more than `slow-workers-percent` of the workers share. For two hours after it was slow or silent, a spare is chosen last.

A slow worker that keeps its ranges is named in `status`, once its events wait for a fifth of `latency-objective`.
A link that loses under about 2% of its packets may pass the checks.

### A worker that passes the checks and still falls behind
A host may withhold a third of a worker's processor, which fails no check. So the controller also looks at each worker whose events are late, which is not catching up,
and which gets no more than 1.5 times its peers' events. It compares what a call costs there with the most that it has cost the peers in that time.

| evidence | the worker is blamed after |
| --- | --- |
| A hypervisor or other processes take 25% of its time, and three times what they take from its peers. Its calls cost 1.25 times theirs. | 3 s |
| No cause shows, but its calls cost twice theirs in each of two or more partitions. | 30 s |

Such a worker still works, so it hands its ranges to a spare in an ordinary move. It is then on probation for 144 s. With no spare, `status` only names it.
If the leading controller changes during that move, the worker exits afterwards, as after a drain.

## Slow brokers
A slow Kafka makes a slow job, and needs no setting. A node gives up on a request only when its socket has been silent for 2.5 s. If a
broker's answers take longer, the node waits four times as long as the slowest recent one, up to 30 s. It stops waiting as soon as Kafka names
another leader. If writes take over 24 s, raise `request.timeout.ms`. No worker is fenced and no controller deposed for Kafka's slowness.

A worker has one commit in flight. While commits take over half a second and no quota is the cause, it lets them grow to eight times `commit-bytes`, and to 3 MiB at most.
Each output partition also takes one batch at a time, as it does from Kafka's own producer, so a small `max.message.bytes` on a slow broker limits the job severely.
While a partition's answers take over half a second, batches that would not fit are compressed with gzip, and filled to the limit or to 128 KiB of records.
Partitions on one broker share requests, so a slow one delays the others in its request. The control log shares none.

A node keeps any pause of up to 30 s. If a broker asks for more, the node tries again after 30 s on a new connection, in case the quota has been lifted. If it has not,
the node waits twice as long each time.
