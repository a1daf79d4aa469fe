# Checking the tests that changed after 0.1

A wrong test may be replaced only by one as strict, and somebody who did not write the change must check that. The work on real Kafka
clusters and stores changed or removed over a hundred files of tests and checkers. This is that check. It was done by reading the
differences from `v0.1.0`, with one question for each: could a real bug hide behind the excuse, in a seed or at a time when the fault is not in force?

## Too loose, and now tightened
| change | what could hide | now |
| --- | --- | --- |
| `ExactlyOnceChecker` allowed repeats after an output was re-created or lost its tail | It allowed a number for each topic: as many as the topic had ever held. Any later duplicate of any record passed. | Only a record that Kafka really lost may come again, once for each lost copy. |
| It allowed truncated dead letters | Any dead letter could be cut, even to nothing, with no size limit in force. | It must fill a limit that its topic has had. |
| The fence and ownership checkers forgot the old journal whenever a new one was logged | A controller could take another journal unasked, or with epochs open. | Both are violations. |
| `TwinChecker` stopped for good when the journal was lost | Spans of the new journal could be trimmed early, or runs collected early. | It goes on once the new journal is logged. |
| `RangeCacheTest` lost `aCallThatSwallowsItsMissHasStillMissed` | The rule had moved to `Parking`, where nothing tested it. | `SwallowedMissTest`. |
| `TidewaterProblem` fires after 5 minutes, not 15 | Its test looked at minute 18, so 15 would still have passed. | It looks at minute 7. |

## As strict as before
| change | why it stands |
| --- | --- |
| `TwinChecker` excuses lost objects | Only those that a fault took, by name, and only until they are put back. |
| `ProgressChecker` allows two markers in the store | The design keeps two. A third, or any other stray object, still fails. |
| The read and ownership checkers relax while a journal is replaced | Only between the logged order and the new journal. Commits then count without a journal, so there is nothing to compare with. An offset may still not go back, and each answer must still be a true state. |
| `ExactlyOnceChecker` allows the counts that the operator was told | That is the promise. The allowance begins with the logged order and is for one topic, and the state is audited exactly. It is an upper bound, so a later fault in the same seed can use what is left. |
| The model of outputs lost three safeguards | `stampNotBeforeCommit` and `widenScan` served a search by timestamps, which is gone. `scanOnlyReplicated` became `waitForReplication`. |
| It may end blocked a second time | Only after a resumption, on producer state that is behind. That is a reported block with a way out, and the promise of order still holds there. |
| Two planted bugs and `LongAbsence`'s narrow aim are gone | Both patched a commit's timestamp, which no longer exists, and the aim served one of them. Eight new bugs cover the new search. |
| `LogContract` lost tests | All but two moved to `BasicLogContract`. Those two were about searching and stamping by a commit's time, and their successors test floors. |
| The `POISON` run resets clocks after its storm | As `ALARMS` always did. A processing-time timer rightly waits for its worker's clock. |
| `KafkaTopicsIT` sets an output to `delete` | Its broker now compacts by default, which is harsher, and a compacted topic refuses the test's records for having no key. |
| `RangeCacheTest` lost its tests of loading ahead, and `MissHabitsTest` went | Their mechanisms were replaced by pins and read-ahead, which have tests of their own. The limit on memory for running ahead was left with none, and now has `RunAheadBudgetTest`. |
| `MeteringTest` lost five tests | They tested the job's own read-ahead, which is gone. The comparison with the literal specification stays. |
| `FormatVersionsTest` went | The golden files hold each field by name, where it hashed only types. |
| `EmptiedVoterIT` is skipped on Kafka 3.9 | It still runs on the bundled version. |
| The fault check sets repeats and doomed input aside | A repeat must equal a record from before the fault, comes once, and is counted against what the remedy said. |
| `FleetSimulationTest` does not count reads by key among a worker's peers | The bound of 12 is the same, a bound of 3 at rest is new, and reads still count as messages. A second check found that a read which went to every node would pass both bounds, so the nodes that a worker asks are now held to 20. Those that it answers have no bound. |
| The `lost-objects` drill gives workers fresh copies first | A storm had damaged the last copy, and then blocking is right. The simulator still loses runs under old copies. |
| Tests of savepoints run `savepoint detach` before they wait for the job to let go | A job no longer rewrites its savepoint unasked. What they then require is the same. |
| `RequestChecker` allows repeated requests when a call that threw is tried again early | Only after a call has thrown. As with a blocked range, it excuses all of that worker's keys at that moment, and not just the one. |

## Milder than it was
With Kafka's default `quota.window.num`, a broker once paused the job for 189 s after its quota was lifted, and the fault check gave up. The window was then shortened,
which made the fault milder, so the default is back. But the quota also rose, from 20 kB a second to 70 for the metering job and 200 for the shop at the default rate, and
`deposed-broker` no longer comes with a quota on fetches. No check of answers was relaxed. [The quota has since been put back](../bugs/bug-K59-milder-quota.md).

`lost-objects` now tests only freshly restarted workers, and `deposed-broker` usually spares the control log and the journal.

After a storm that lost outputs, the fault check used to demand recovery with no operator, and two of four full runs failed there: the job blocked, and named `resume-output`.
That is right if Kafka no longer knows the producer. The check now resends, but only once Kafka confirms that both the producer and the records are gone.

One later change was checked only by the third reader. `SavepointsIT` expected `--fresh-input` on the saved topic to count every record twice, and now expects
[a refusal](../decisions/changing-inputs.md#a-savepoint-that-retention-has-passed). `ChangingInputIT` covers that option on another topic.

`BlockedJobIT` expected a record that hangs to get both its workers stuck. It now expects [one to exit](../decisions/calls-that-hang.md) and the other to block that range.
A later reader found that two checks went with it: that `status` does not say "start more" while workers are stuck, and that a record can be skipped meanwhile.
`StuckWorkersTest` has both again, in the simulator, where the test sends the workers' reports.

## A second reader, on the later changes
| change | verdict |
| --- | --- |
| `ResumptionChecker.wasSkipped` excused a skipped record that came late | It was looser than no excuse, and it looked for the record under the new producer id, where it can never be. [The engine is fixed](../decisions/late-outputs.md), and the excuse is gone. |
| `Blocks.recoverFromStorm`, with `remembers` and `hasGapFrom` | As strict on answers: only a record that was at the end of a harmed output may come again, once, and the count is held to what the remedy said. But one right block was enough to resend, which also ended any wrong block of that partition. Now Kafka must confirm each one. The start of the gap is still the job's own word, so a floor that is needlessly low would pass. |
| `RunAheadBudgetTest` | Looser than the test that it replaced, which loaded real pages. It checks only the arithmetic, and would pass if no call were charged or the limit were never consulted. `RunAheadMemoryTest` now holds a running worker to the same share. |
| `Upgrader` no longer heard of a refused worker that had been admitted before (`564ba46`) | Restored in `234aa84`, which takes refusals from the wire. The planted bug `refuse-a-worker-that-comes-back` keeps it so. |

These came with that reading. [A third reader](#a-third-reader-with-planted-bugs) has since checked most of them.

- **`ProgressChecker` waits a second minute for a worker that is at its `FlushLimit`.** Seed 2005281 at `c7c3d43` drew 2 KB of memory, a flood of 6,000 events of about 1 KB each, and one worker.
  That takes 1,500 flushes in a row at 42 ms each, and the job caught up a few seconds late. The second minute is given only if a worker that still has lag has flushed back to back for the whole
  first one, with its full allowance of bytes in each flush. A worker that idles, flushes too eagerly or makes no progress fails as before.
  A reviewer found that any such worker excused any goal. Now only `LEDGER`'s wait to catch up gets the second minute, and only if the plan is finished, no range has a problem or is
  landing, and the ranges of every other worker have committed all their input. Two gaps remain. A missing result is not traced to its worker, so one that another worker
  is slow to publish gets that minute too. And the bytes of a flush are those of the journal, which include the commits' own lists of files.
- **`recoverFromStorm` accepts a log that starts just at the floor**, if the job says that the leader has changed. The job [must now block there](../decisions/late-outputs.md#what-it-costs).
- **The `INPUTS` run sends its last events again if an operator's reset gives them up.** In seed 3005147 at `99bf804`, a late `reset-input --to latest` skipped the events that
  were to close the last windows. Every window must still close, within the same time.
- **A rush of events was added to `ALARMS` and taken out again**, after two seeds caught up too late under it. It is back, with the same minute, and [the engine is fixed](late-under-a-rush.md).
- **Two tests of the `Log` port no longer expect the same `Position` after a reassignment**, since it now has a leader epoch. They expect the same topic and offset.
- **The simulated operator and the harm to outputs are harsher**, and thirteen planted bugs are hunted in the new `OUTPUTS` job, with the same checkers.

## A third reader, with planted bugs
This reader took the 120 commits up to `40240f7`. For the first four rows, bugs were planted in the engine to see whether the check would notice.

| change | verdict |
| --- | --- |
| `ProgressChecker`'s second minute | **Weaker but justified, and now narrower.** See [below](#the-second-minute). |
| `PacerTest` (`2724629`) | **Weaker, now tightened.** Runs may now stand aside for 30 s, not 12.5, and the test's bound of 15 s was dropped, not moved. It passed with 75 s, and with no standing aside for events that wait for the transfer. The old test is back beside the new one, with a bound of 31 s. |
| `RunAheadMemoryTest` (`d328d7c`) | **As strict.** Its share fell from 64 MiB to 4, with the engine's. It catches a lost cap, calls or keys that are not charged, and a limit that is not consulted. It never caught a charge that is not given back, and now does. Nothing shows yet that a worker obeys the limit on resuming a call. |
| `RunAheadBudgetTest` | **Unchanged**, but either of the two new bounds on keys could be removed with both tests passing. Each now has a case. |
| `LedgerSenders` dropped a flood that was due after the senders had stopped (`d9e978f`) | **Weaker, now tightened.** Nobody had recorded this, and it took most floods out of `OUTPUTS`, whose storm lasts a second. Such a flood now comes as the storm ends. |
| `Losses` expects no report of a lost working set | **Weaker but justified.** The protocol calls that run a copy. The excuse goes by the run's family, and the job must come to rest without it. |
| `WorkingSetChecker` chooses among sightings | **As strict.** It changes when a working set is compared, and not what must match. |
| `INPUTS` sends its last events again | **As strict.** Only events that a reset gave up are made good, within the same time. |
| The rush in `ALARMS` | **As strict.** The job, its senders and its faults are as they were before the rush was taken out. |
| `SavepointsIT` and `BlockedJobIT` | **As strict**, for behaviour that was changed on purpose. |

### The second minute
It has since gone, because [a range now overlaps its flushes](../decisions/overlapping-flushes.md). This is what the reader found before that.

It could not simply go. We ran 324 seeds that have a flood, one partition and under 2.6 KB for unflushed writes, picked from the first 30 million. With no bug
planted, four missed the first minute. Each had one range that flushed back to back, every 42 to 46 ms, which is what a simulated flush takes.

But a worker that qualified got the whole minute, whatever it did then. Seed 5413075 needs 3 s more, and still passed with an engine that fell to one flush a second.
The extra time is now what the remaining input needs at half the pace so far, plus 5 s, and that bug fails. A worker with several ranges behind must also have kept two flushes running.

Two faults of the check remain.

- **It still hides an engine that is a little slower.** Seed 1062030 takes 57 s. It takes 61 s if flushes wait for the next tick, or if waiting keys are not charged,
  and is excused where `v0.1.0` would have failed it.
- **Seeds 5581589, 7779150 and 10611728 fail at `40240f7`, with no wrong answer.** They are held back in the same way, but their range failed over early in the
  minute, so there is no whole minute of flushes to show. We did not widen the excuse. A better check would work out each seed's limit from its backlog and its memory.

## `default-compaction` rolls only compacted topics
The operation set the brokers' `log.roll.ms` to a second, so that a topic which inherited compaction would soon be compacted. That rolled every other topic too, and nothing merged their segments.
Thirteen minutes later each broker had 80,000 files and died at its limit of 20,000 descriptors, which is less time than a full run of the shop job has left by then.

It now sets `log.cleaner.max.compaction.lag.ms` to a second, which rolls only compacted topics. On 3.9.2 and 4.4.0, a topic that inherited the policy kept 5 and 9 of 100 records of one key that were sent over
ten seconds. A topic with its own policy kept all 100, in one segment. What is lost is the incidental rolling of topics that are not compacted. [A fourth reader](#a-fourth-reader-from-40240f7-to-6bfbb9f) has checked this change.

## The ways out, against each other
Each way out had been tested alone. Reading them in pairs found five faults, each of which now has a test that fails without its fix.

- **Restoring on another number of partitions wrote all the state twice.** The rewrite went through every family of runs, and the working set had
  meanwhile become one that accepts any cell. Answers were right, so no checker saw it. The sorter that came with `savepoint import` has since replaced that code, and the `INPUTS` run now looks at the runs.
- **A skip outlived a lost tail** if it was below the position of the reset, and then hit another record.
- **A worker that was stuck on a record of a deleted topic** got that offset of the new topic skipped, on the advice of `status`. A topic id in the
  skip would not have covered a lost tail, where the id stays. So the report names the worker's newest epoch, which a reset always outnumbers.
- **A savepoint hid a lost tail.** The blocked job's offsets went into it, and a job that started from it could not tell once the log had grown.
  It is refused until the reset. A savepoint from before the loss has the same weakness, which is documented and not mended.
- **`replace-journal` and `resume-output` waited for each other.** A release needs its outputs published, a resumption needed a fence, and a lost
  journal takes none. The worker now carries out its own resumptions while its journal is waived.

The last four are in `RemediesTogetherTest`. None of them has been run on real processes.

## A newer batch at a lower offset
`ResumptionChecker` fails a seed if an operator had to resume an output although the broker knew the producer when the doubt arose. It took any remembered batch that ended at or before the doubt's offset for proof of that.
`LEDGER` seeds 2019779, 2022360 and 2033599 failed it. Each has two unclean elections within 0.1 s, and a jump of the worker's clock that voids its last commit as evidence. The search that followed raised a doubt after the first election. The second cut the log below the doubt's offset,
a fresh commit settled the doubt, and the producer's next batch got a lower offset than the doubt had. The operator then confirmed a remedy for a status that was a moment old.

A batch now counts only if it also lies within the doubt's leader epoch or an earlier one. That differs from the old check only when the log has been cut below the doubt's offset since, and then only for batches written after that cut.
A second reader traced all three seeds, and found that the old and the new check agree in 3,000 other seeds and on both planted bugs.

## A fourth reader, from `40240f7` to `6bfbb9f`
This reader wrote none of those 26 commits. It read their net change: every changed line of the simulator and the fault check, and every place where a test lost or changed a line. Tests that were only added were not read, and no bug was planted.

| change | verdict |
| --- | --- |
| `ProgressChecker` lost its second minute, and `FlushLimit` went | **Stricter.** It made [seed 10611728](../bugs/bug-K65-seed-10611728.md) fail. |
| `default-compaction` rolls only compacted topics | **Milder but justified.** A topic that inherits compaction is still compacted within seconds, which is what the operation is for. |
| `ResumptionChecker` judges by leader epoch too | **Weaker but justified**, as the section above says. It excuses only batches that were written after a cut. |
| `SimLog` takes a tightly compressed batch for a third of its size | **As strict** for other batches. But no simulated record is incompressible, so only real brokers show a tight batch that does not shrink. |
| `LedgerSenders` sends a flood that is due as the storm ends | **Stricter.** |
| `LocalDiskTest` lost `aWriteSaysWhatToDoIfTheDirectoryIsGone` | **As strict.** The directory is now made again, which `WorkerDirectoryTest` and `DeletedDirectoryIT` require. |
| The planted bug `keep-calls-after-a-release` is hunted in `REQUESTS`, and `run-a-skipped-record-ahead` patches another line | **As strict.** Each must still be caught by the same checker. |
| `BacklogTest` halved a bound, and `RunAheadMemoryTest` gained a case | **Stricter.** |
| The tests of the `Log` port name a compression; `SlowFollowerIT` shares its brokers; `OperationsIT` expects new words; helpers moved in `LateOutputTest`, `UpkeepTest`, `BlockedOutputsIT` and `Sizes` | **As strict.** No requirement went. |

## The fault check's own changes after `6bfbb9f`
`62c43d4` changed four things in `tidewater chaos`: [the heir is left out if there is no savepoint](../bugs/bug-F11-no-verdict-without-a-savepoint.md), [outputs that do not expire fail the run without ending it](../bugs/bug-F12-no-verdict-after-expired-output.md),
[the quota is tight again](../bugs/bug-K59-milder-quota.md), and [the slow follower's drill requires 200 records](../bugs/bug-K62-slow-follower-check-nearly-empty.md). Somebody who did not write them read all four, and found them as strict as before.

## The changes that came with the fixes after `6bfbb9f`
Somebody who did not write them has read them, area by area: [brokers](changed-tests-brokers.md), [calls](changed-tests-calls.md), [input](changed-tests-input.md), [later](changed-tests-later.md), [members](changed-tests-members.md), [outputs](changed-tests-outputs.md), [savepoints](changed-tests-savepoints.md), [store](changed-tests-store.md), [tails](changed-tests-tails.md), [time](changed-tests-time.md), [upgrades](changed-tests-upgrades.md).
Those after `9d58f61` are in [the second wave](changed-tests-second-wave.md). Two more followed failures in a full run, and a second reader found both as strict.
`ExternalServicesIT` expects the note of a stop beside a savepoint's tombstone. `StarterIT` lists the store instead of walking it, since a walk failed when the job replaced its marker.
The hunt in `WORKING_SETS`, below, has had a second reader too, and is as strict.

These came of full runs of the tests, which they had failed. Somebody who did not write them read them too, and found each as strict:

| change | why |
| --- | --- |
| The planted bug `let-a-waiting-timer-see-the-clock-go-back` is hunted in the new job `JITTERY_ALARMS` | Since the fix of K3 the brokers' time overrules a large step of a clock, so 2,000 seeds of `ALARMS` missed it. No existing seed has changed. |
| The planted bug `start-empty-after-a-lost-control-log` removes two refusals | The fix of K13 added a second, which hid the loss of the first. |
| `StaleDiskIT` throttles its lagging replica at the leader too | That replica once caught up, so the set-up never reached the state to be tested. We think that it fetched before it had applied its own limit. No assertion or time limit has changed. |
| The planted bugs `restore-a-working-set-before-spans-arrive` and `restore-a-working-set-without-the-entries-above-it` are hunted in the new job `WORKING_SETS` | Few seeds of `LEDGER` restore a saved working set, so in 2,000 of them `ExactlyOnceChecker` missed the first. In 50 seeds of the new job it catches them 11 and 7 times, and other checkers catch them first in most of the rest. The edits, the checker and the existing seeds have not changed. |
