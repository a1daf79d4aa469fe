# Bugs found by the simulator

Every entry is a real bug in the engine, not a planted one. A seed replays only on the code that it ran on, so seeds are
given for the record; the regression test is `SimulationTest`, whose 2,000 seeds keep the checker that caught each bug.
Where a bug was rarer than that, the entry says so. `git log --grep` finds each fix by the subject quoted.

## Against the first engine (120f026 and the day's drafts before it)

**A deposed controller could publish a term's outputs twice.** Seed 184, 14 of 1,000: P4 saw a fence for a term that the
control log had not admitted yet. The leader fenced a silent worker while its admission was still only in memory. Had the
admission never counted, the next leader would have given the same number and journal to a term with another producer id,
and the old leader would have finished that term's outputs under the wrong id. We saw the early fence and reasoned the rest.
Fix: "Fence a term only once its admission is durable". `FenceChecker` now fails on any such fence.

**A stale read of a joined range had the wrong offset.** Seed 5, 78 of 1,000, P3. The state was right, but a slice that
was ahead at the join was labelled with the offset of the slowest. Fix: "Label a stale read of a joined range with its own
key's offset".

**Problems stayed in the status for ever.** Seed 762 of the first 1,000, and seeds 5061, 5429, 5915 and 8564 of 12,000, P5.
A failure was cleared only when the same operation succeeded, but a read may be answered by the old owner instead, and a
merge may make a copy needless. Fixes: "Stop reporting a failed read once the old owner has answered it" and "Stop reporting
trouble with a copy or a merge that is no longer needed". Too rare for 2,000 seeds to guard.

## After the simulator was made harsher (against f23bb40)

After 12,000 seeds with no wrong answer we added floods, strangers' records, controllers that never return, smaller caches,
a clock that moves within a step, and checks that idle workers give back memory and disk.

**One key for each range was never evicted.** Seed 7, 201 of 3,000: an idle worker stayed over its memory. The key that an
event waits for is pinned, and was unpinned only by another key's miss, so a range with one large, hot key grew without
limit. Fix: "Unpin a key once the event that waited for it has run". Such a key is still not evicted while every event of a
backlog misses on it.

**A stranger's record at the head of a new control log crashed every controller.** Seed 72, 27 of 3,000. A first claim at an
offset above 0 was taken to mean that the log had been trimmed. Fix: "Let a controller read a control log whose first record
is a stranger's".

**Files leaked when a term was fenced.** Seed 573, 10 of 3,000. A task of the old term wrote its run after the new term had
cleared the disk. Fix: "Keep a fenced term's tasks from writing files that nobody will delete".

**Splits and joins multiplied a range's layers.** Seed 2352, 1 of 5,000: under a flapping autoscaler a range reached 294
layers, with one run in it 16 times, and had not landed a minute later. A join reunited the parts of a run only if ordering
by size happened to bring them together. Fix: "Reunite a split run in a join whatever lies above it"; that seed then peaks at
76 layers. Regression test: `CheckpointTest`.

**With every worker dead, the controller redialled in a tight loop.** Seed 749, 1 of 4,000, stopped by the limit on steps.
Each disconnect caused a connect, and each refusal a disconnect. Fix: "Dial a worker that hung up only once". Too rare for
2,000 seeds to guard.

## Against 3f77530

**A deposed controller crashed on a journal that it had never heard of.** Seed 25737, 1 of 12,000. Cut off from Kafka, it
did not know that it was deposed, and went on taking heartbeats. One named a span in a journal partition that only its
successor had given out, and the collector indexed past the end of its own list. Nothing could have been trimmed, since
that waits for the control log. Fix: "Let a deposed collector hear of a journal that it does not know". Regression test:
`CollectorTest`.

## Against f3ea733

**A move never ended, because its source's copy of a run was damaged.** Seed 60657, 1 of 100,800, P5. The new owner copied the run,
found a bad block on reading it, fell back to the store, and copied it again from the same source, for ever. With several such
runs it was never wholly local, so the source was never retired. Every answer was right. Fix: "Copy a run from the store once a
copy of it has proved damaged". Regression test: `RunCopyTest`, which fails without the fix.

**Outputs were published twice once brokers could forget a producer id.** 29 of 2,000 seeds, P1. See
[forgotten producers](../decisions/forgotten-producers.md).

## Where the checker was wrong
- It expected journals to be trimmed to nothing. The last fence stays, by design, and so does a stranger's record in a
  partition that no term has used. So does whatever follows that fence; a review found nothing that bounded it, and
  `FenceChecker` now allows a fenced term only the one commit that it had in flight.
- P5 allowed 60 s in all. Seeds 383 and 4167 drew a flood and a cache of under 3 KB, and were still working through it,
  correctly. For a while it allowed 60 s since the last new result, which let any crawl pass. The 60 s in all are back, and
  none of 32,000 seeds has exceeded them. We suspected that the looser bound had hidden the look-ahead bug that chaos found,
  but the engine just before that fix also meets the strict one on 6,000 seeds: the simulator is poor at seeing slowness.

## What it cannot see
A task runs in one step, so races inside one are left to the unit tests. Half the seeds start Kafka's sequences just short of the
wrap, but no term lives until the journal's own count passes 2^31, so `SequenceWrapTest` starts one there.

## Against 0518723
**One worker too many** (seed 23663; no wrong answer). A leader gave a silent worker's range to a spare, and died before its fence was in that worker's journal.
That it had given the worker up was not in the control log. The worker reported to the next leader, which so had five active workers where four were wanted, and
nothing ever made a job smaller but an order. The cause is old; only the schedule was new.

Logging the worker as released in the failover's plan would have prevented it, but then a worker that is merely fenced could be told to exit. So the leader now
releases a surplus, the workers with no ranges first, once every term has reported to it. `UnfinishedFenceTest` stages it, with the worker alive and with it dead.

**Still open.** A reviewer staged the same with no spare. The job then has the right number of workers, but the one that came back holds nothing until the next plan.

## Against 4b92bcb
**A move that took over a minute** (seed 46184; no wrong answer). After forty plans in nine seconds, a range had many earlier epochs, and bits had flipped in their
files. Each epoch offered the same damaged root, and the pause after each grew to 400 ms, so every run took 6 s. The pause is meant for the store and the disk;
a bad copy now leads straight to the next. We first doubted this cause, because the first pause is only 10 ms, and suspected that runs were being copied again
and again; a trace of the copies showed that they were not. The fix changes the seed's schedule, so the evidence is `RunCopyTest`, which fails without it.
The price: while a disk is full, each round of attempts now asks every source, where it asked one.

## Against 53308ba: wrong answers
**A batch that slept in the Kafka client** (seed 1037 at a358980; published twice). A quota held a batch back in the client, after the publisher had judged
its evidence fresh. The worker was then paused until the broker had forgotten its producer, a finisher published the batch, and the worker woke and sent it too.
The simulator's client had no limit on that wait. The real one had 30 s, but by the monotonic clock alone, and not counting the wait for a route or a socket,
so a suspension or a pause there did the same. The limit is now part of the port: ten seconds from the call, or any jump between the clocks, checked when the socket is ready.

**A preview that said "applied"** (`INPUTS` seeds 302319 and 302593). An unconfirmed remedy that equalled one which was still standing got that one's answer.
Nothing was changed by it, but the operator was told otherwise. It is now refused, with the news that the remedy was confirmed earlier.

## Against 53308ba: stalls and a misleading status
None of these gave a wrong answer. The seeds named here pass with the fixes applied to that commit.

**A healthy leader deposed as a quota ended** (seeds 240920, 241273). The standby's pause ended first. Its three probes then went in at once, while the leader
still had seconds of its own pause to serve. We first thought of remembering how slow the probes had been, but a throttled standby finds a record in every
read, and so never probes. It now goes by the gaps between the leader's records. The price: if a leader dies while the log is slow, the takeover waits three such gaps, 30 s at most.

**A range stalled for seconds with no fault at all** (seeds 1255, 1604, 240684). After many quick moves a miss was passed down a chain of frozen copies, to one whose
reads of its runs kept failing, as they do once the runs are collected. It retried for ever. The timeout did not help, because a peer that answers other calls gets eight more, and when the copy was dropped it said nothing.
A frozen copy now declines its open fetches when a read fails or it is dropped, and an owner that has all its runs stops waiting. We first looked for a lost wake-up among the parked calls.

**A savepoint that could never be deleted** (`SAVED_LEDGER` 300, 292122). The leader withdrew its claim once, while it was pointed at the wrong store, where
there was nothing to withdraw. It now does so in every round of collection, which costs one listing.

**No lag, half a minute ago** (seed 231741). While the control log is slow the status is the last one that became durable, and under a quota that was 35 s old. It said that the
job was throttled, but also that no input was waiting. A lag of 0 that is older than 2 s is now shown as unknown.

**A skipped record that came after all, and an output that was repeated** (seeds 522766, 528256, 533755 and 519519 at 241617f). We first excused the former as a known limit,
and took the latter for another. Both were bugs that could be fixed: see [late outputs](../decisions/late-outputs.md).

**The checker took a working set for state** (seed 471067 at ae7ae5c; no bug). It demanded that nothing be collected while a run was lost, but that run was a saved
working set, which its range rightly dropped. For such a run the simulator now demands that the job comes to rest without it.

## Against ae7ae5c: a pause that passed for a slow search
**A skipped record came out late, after its key's later ones** (seed 477032). A worker was paused for 11 s while it searched an output partition. Meanwhile the
topic was created again, the worker was fenced, and an operator skipped its records. It woke to the old answer, "the partition lacks them". That was too old
to act on, but a search that outlasted its evidence doubled the time that evidence keeps, and did so for its own answer. We first took this for the documented
caveat about skipped records; a trace of the publisher showed a send on evidence 11 s old. The time now doubles only from the second slow search in a row, and a
quick search resets it. Never doubling would stop the outputs of a partition that really is that slow. `WakingTest` stages the pause.

**Files that were never deleted** (seed 474423) were the simulator's mistake. A worker had exited on SIGTERM, and a blackout started it before its own restart was due.
That restart then put an old disk under the running process, which lists its files only when a term begins. The fault now cuts the power first, so the
worker still gets the old disk, and the checker is unchanged.

## After the fixes to late outputs
These runs shared a busy machine, and each used a fresh range of seeds. They do not add up to 100,000 seeds of one build.

| build | seeds | failed |
| --- | ---: | --- |
| `c7c3d43` | 12,763 | Four. Two waited twice for [late batches](../decisions/late-outputs.md#options), one was at its [limit of flushes](../runs/changed-tests.md#a-second-reader-on-the-later-changes), and in one the new `OUTPUTS` job sent a flood during its own audit. |
| `99bf804` | 18,046 | One, in which a reset gave up the events that were to close the last windows. |
| `8bce8c08`, before its rush of events was added | 10,616 | None. |
| `8bce8c08` | 10,470 | Two, which [caught up late](../decisions/planted-bugs.md#parked-calls-checked-against-their-model) under that rush. |

None of the seven was a wrong answer.

## Faults of the simulator itself
Two showed at `b92fee4a`.
- `STALLS` seed 24 retired the only controller. A trial had restarted it during its outage, and `Sabotage` then counted it as another controller that was alive.
- `STOPPED_JOINS` seed 4 waited for bills from a job that its own operator had stopped during a table's load. The job that starts from the savepoint must now write those bills.

With only those two mended, both seeds pass at that commit.

`LEDGER` seed 149 at `64459942` was a third. Its rollout killed three workers in a run with no faults, and the checker objected to their fences. It now excuses just those processes, and only once they are dead.

`LEDGER` seeds 419 and 519 at `efcf9588` were a third. A worker of the older build was rightly refused by a job at level 1, and the simulator
took that for a refusal of the job's code. It now excuses that one reason, and only for a worker that did join with the older build.

## A detach that never ended, at `efcf9588`
In `STOPPED_LEDGER` seeds 8, 29, 35 and 52, and `SAVED_ALARMS` seed 2, a job never let go of its savepoint. An incremental savepoint keeps its working sets,
and a detach rewrote only values and entries. It now drops those working sets, as it does one that the store has lost.

**Notes that nobody deleted** (`LEDGER` seeds 223, 805, 1242, 1482, 1633, 1692 and 1777 at `ba628ac8`). A worker with no controller leaves a note in the store before it widens its scope, and those notes stayed for good.
The collector now logs what each says, and then deletes it. `OutputScopeTest.aNoteIsLoggedAndDeletedEvenIfItsWorkerHasDied` holds that.
