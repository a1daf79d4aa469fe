# Bugs found by `tidewater chaos`

## A worker crashed when an S3 read timed out at the wrong moment
**Found** by the first run of `ChaosIT` on two cores: a new owner was paused for 6 s while it read runs from the store, and
exited with 70 as soon as it woke. `ConvergenceCheck` reported the crash. No answer was wrong.

**Cause.** The read's 3 s timeout fired while the thread was taking a connection from the pool. The AWS SDK then throws its
HTTP client's bare `CancellationException`, not an `SdkException`. `S3Store` let it through, and an unchecked exception
from a task is taken for a bug, which ends the process. The simulator cannot see this: it does not run the adapters.

**Fix.** `S3Store` turns anything that the SDK throws into an `IOException`, so the call is tried again.

**Regression test.** `S3StoreTest.anUncheckedExceptionFromInsideTheSdkIsOnlyAFailedCall`.

## A false alarm: the fence that is never trimmed
The first run against a cluster started by `tidewater up` reported one record left in each of two journal partitions. Both
were the fences of released workers. An unused partition is trimmed up to its fence and not past it, which pins nothing;
the checker's own cluster had reused every partition. The check now excuses a partition only if its oldest record decodes
as a fence and its end has not moved. Every other old record must still go. A review found that too kind: an earlier term's
fence would have excused all of the next term's commits. Now no record of a later term may follow it (`LogBoundsTest`).

## A range with a backlog crawled until its runs had landed
**Found** by `chaos --duration 7m --seed 3 --faults-at-once 4 --rate 3000 --meters 8000 --reads 400 --partitions 3 --max-workers 6`,
on five cores of a machine whose load average was 56 to 75. It failed P5: the job had not caught up two minutes after the
storm, nor two minutes after that. It was slow, not stuck, and P2 to P4 held; P1 failed too, as events were left uncovered.

**Seen.** Through the storm, and for 50 s after it, one partition gave about 25 results a second. Its range took 51 s to
land a few megabytes and another took 91 s, although `move-deadline` was 10 s. Soon after landing the partition gave 800 to
2,600 a second, which with a 1 MiB cache was too little to clear the backlog in time.

**Cause.** Look-ahead loaded pages for up to 8,192 events whatever the cache could hold, and nothing kept them until their
events' turn. With memory over budget they were evicted at once, so each event missed again, alone, at one trip to the store
each; and the wasted loads competed with the copying of the runs. The simulator had met the same thing as seeds that were slow
to converge, and its check had been loosened for them. It has since been made strict again.

**Fix.** A page stays until the last event known to need it has run, and look-ahead may hold a quarter of the cache. Runs are
copied from the store sixteen pieces at a time. The same command, on the same number of cores and a similar load, then passed:
caught up 49 and 55 s after its two storms, with 201 faults and 221 rescales.

**Regression tests.** `RangeCacheTest.whatIsLoadedForALaterEventOutlastsAnyPressureUntilThatEventHasRun` and
`loadingAheadStopsAtItsShareOfMemoryAndResumesAsEventsRun`.

## A join as of event time that depended on a race
**Found** by the first run of `chaos --job shop --duration 60s --seed 1`: 2,463 of 111,702 results of `joinAsOf` were not the oracle's.

**Cause.** The guide said that this join gives the same results in every run. But changes of a row with one timestamp apply as
they arrive, and behind a re-key they arrive from different partitions in any order. Arrival is the right order for a table's
own topic, or for one sender, so it stays the default. The remedy that the guide gives for such races, `inTimeOrder()`, did
nothing here, because `asTable()` dropped it.

**Fix.** A table keeps its flow's `inTimeOrder()`, and then sorts an instant's changes by their bytes. The guide says when that is
needed. The shop job now asks for it; its traffic and its oracle are as they were.

**Regression test.** `JoinsTest.aTableInTimeOrderDoesNotDependOnWhichSenderOfAnInstantComesFirst`.

## A join that did not catch up in two minutes
**Found** by `chaos --job shop --duration 60s --seed 1`, which failed P5 three times while two clusters shared nine cores of a machine
whose load average was 60 to 130. It was slow, not stuck: every output came in the end, and was right. The interval join was last.

| guess | what came of it |
| --- | --- |
| One worker had all four of the join's partitions, since the planner weighs all events alike and keeps neighbours together. | True, and `Interleaving` now spreads each stage. The run still failed. |
| Pages that are loaded for timers are evicted before their turn, as those for events once were. | Keeping them gained nothing that we could measure, and was not kept. |
| A worker that waits for snapshots starts only two for each tick. | True. Now each follows the last at once. |

The last showed in a trial without faults: one worker with the check's small settings, and a backlog of 60,000 inputs, which is 317,000 events
in all stages. With a `failure-timeout` of 20 s, and so a long tick, it was nine tenths idle and had done 72,000 after 41 s; with the fix it had
finished. With the default it finished in 40 to 48 s, and with the fix in 32 to 41 s. One run each, side by side on that loaded machine.

**Regression tests.** `InterleavingTest` and `BacklogTest`.

With both fixes the command failed P5 a fourth time, at a load average of 90 to 110 and with the simulator on its cores too.
That seed kills every worker during the upgrade, so none is admitted until one has tried the new code on stored state. That took 55 s of the
two minutes. The likely cause was that a worker began another trial every four `failure-timeout`s, at low priority, while the earlier ones ran on.
Since `b25a3da` it begins another only when the last is stuck, and not at low priority.

At `53e1f15` the command [passed](../runs/long-runs.md#the-independent-check-at-53e1f15), on twelve cores at a load average of 8 to 17.
Every worker was killed during the upgrade again. The first was admitted 3.3 s after one was listening, which was 13 s after the kill, and the job had
caught up 14.8 s after the storm. But the machine was far less busy than in the failures, so this does not show that the change is what helped.

And with little processor time the join was still too slow. `--seed 246067`, with the whole cluster on four cores, failed P5: 1,362 outputs were
still owed after 120 s. Starting the upgraded nodes took 18 s of that, and admission only 0.2 s once a controller led. The job then had two workers, as
ordered, and one had three of the four partitions of each join. The interval join gave 30 to 400 results a second for the first 50 s, while the other stages
caught up, then 500 to 1,000, and over 2,000 once the load had stopped. It needs about 550 to keep level. Every output came within 16 s more, and was right.

**Cause and fix.** A profile at last showed that most timers waited for the disk one by one: see [timers](../decisions/timers.md#when-memory-is-full). With that seed on four cores, old and new
side by side, the job caught up after the storm in 80 and 58 s before the fix, and in 19 and 16 s with it. So the old code did not fail again in these two runs; the
timing of faults is not fixed by the seed.

## An old worker that is fenced during an upgrade exits with 1
**Found** by `chaos --job shop --duration 2m --seed 85087` at `53e1f15`, which failed P5: "worker5 exited by itself with 1". No answer was wrong,
and the job caught up.

**Cause.** Halfway through the upgrade, a worker that still ran the old code was cut off from the controllers, and was fenced. It applied to join
again. By then a worker with the new code had been put to work, so `Vetting` refused it: it reads `account` as `text/1`, which is now stored as `text/2`.
A refused worker exits with 1. The checker started it again, with the new code.

**Fix.** The refusal is right, but a cut of under five seconds ended a healthy process with an error, which P5 forbids. A worker that has been
admitted before and is now refused leaves as a released one does, since the upgrade would have released it next.

**Regression test.** The simulator fails any seed in which a worker that has held ranges gives up with an error. Few seeds get there, so
`RejoiningTest` stages it. The fix at first blinded another check, that fit code is never refused, which listened for that same error.
It now listens to what the controllers send; the planted bug `refuse-a-worker-that-comes-back` shows that it hears.

## A false alarm: a node that is starting has no route to forbid
The first run of `chaos --tls --disasters`, with seed 7, failed P13 in 161 of 3,489 checks. The new check demanded 403 for every command
that came with the read token, and a node that is still starting answered 503. It had checked the token, and had no such route yet, so nothing
was let through. The check now excuses a 503 only if it says that the node is starting, and only for a good read token. Any other could be of a
command that takes effect (`VerdictTest`). The same command then passed.

## The checker deadlocked on two cores
**Found** by the README's `./tidewater test` in a fresh clone on two cores, at `dcf5515`: the shop's short storm gave no verdict in 15 minutes. Its record shows that
nodes had exited on SIGTERM, as they should, and that the checker never started them again.

**Cause.** It ran its upgrade on the JDK's common pool, which on two cores has one thread. A fault that had signalled a controller held that node's lock while it waited
for the same pool to report that `kill` had ended. The upgrade came to that node and waited for the lock, and so did the thread that restarts nodes.

**Fix.** The upgrade has a thread of its own (`91e73c5`). No limit, load or seed changed.
