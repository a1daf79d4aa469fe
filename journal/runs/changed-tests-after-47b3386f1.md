# Tests and checkers that changed after 47b3386f1

This is a second reading, by somebody who wrote none of the changes. It covers tests that existed at `47b3386f1`, tests that were added and then changed, and changes made inside merges.
Nothing was run. So where a planted bug names a test, we have not seen that the test still catches it. The weaker ones come first.

| test or checker | what changed | verdict | why, and what is no longer checked |
| --- | --- | --- | --- |
| `MigrationThrottleTest`, the deadline (`a1be5ac06`) | The move of 4 GiB must end by its deadline on a loop that is 80% busy, where it was 90%. | **Weaker** | Nothing checks the deadline of 150 s on a loop that is over 80% busy. A new case gives 6 GiB 180 s on a loop that is never idle. The manual now says that a move may end later, but the comment on `Settings.moveDeadline` still says that it never slows below that rate. |
| `MigrationThrottleTest`, misses at the store (`a1be5ac06`) | The copy's rate may be 140 to 240 MB/s, where it was 170 to 220. | **Weaker** | The rule that misses earn bytes was kept, and the test's load is the same. A rate of 140 to 170, or of 220 to 240, now passes. We found no reason given. |
| `MigrationThrottleTest`, lower rates on a full loop (`a1be5ac06`) | A small move under a backlog has 45 s, where it had 8. A stopping source's copy needs 30 to 45 MB/s, where it needed over 50. The case of over 45 MB/s on a full loop with a core to itself is gone, and so is the check of over 13 MB/s for briefs. | **Weaker**, mostly by design | [The decision](../decisions/copies-in-idle-time.md) deletes hurrying beside an idle core and a stopping worker's rate. Nothing here checks that a stopping source's deadline is met: 6 GiB in the test's 100 s would need 64 MB/s. The floor for briefs is still in the code, for the link, and this test now checks only their share of the loop. |
| `RekeyedFleetTest`, the budget of batches (`65fa4844c`) | It runs 100,000 events a second for one second, where it ran 300,000 for two. The limits are the same. | **Weaker** | The budget and the wait of under 0.2 s are no longer checked at 300,000 events a second, or beyond one steady second. The reason was a planted bug's heap, and not a failure. By the test's comment an unpaced job would still make 60,000 batches, against a limit of 35,000. |
| `RekeyedFleetTest`, watermarks alone (`d3c099ea9`, then `5d668be42`) | The limit on commits rose from 1,280 a second to 1,875, nine minutes after the test was written. | **Weaker** than its first version | It no longer checks that watermarks bring no commit forward, and its name no longer says so. We found no reason given. |
| `BroadcastTimersTest`, early results in a backlog (`8c47806e8`) | Each round sends 20 records of a few bytes, where it sent 100 of 10 KB. There are 26 rounds and not 29. | **Weaker** | The backlog fell from 29 MB to about a kilobyte of values. The rows of closed windows are no longer checked there for a backlog that takes many reads. The assertion is as exact as before. We found no reason given. |
| `SharedFailoverTest.WithMuchState` (`97275edb3`, `869adf177`) | Its snapshots come every 200 bytes of journal, where they came every 2. That keeps it under the new bound from which spares are borrowed. | **Weaker** in one case | The old setting went to four new cases for borrowed spares, which rightly follows [the new behaviour](../decisions/a-failover-in-one-round-trip.md). But the survivor that loses its store is not among them. Nothing here checks that it is replaced in a quarter of the deadline at the old setting, where spares are now borrowed. |
| `MigrationThrottleTest`, the rest | Seven cases of yielding, of floors and of the loop's reserve went or were rewritten. Cases for the budget, for a large move and for compression came. | Follows deleted behaviour | The decision names the rules that went. The limits on the link and its queue are the same. |
| `CopiesInIdleTimeTest` (in the merge `d6a3c0583`) | Briefs no longer have to stay under 5% of a full loop in the first seconds. | Follows deleted behaviour | They now get their share at once, and its bounds are the same. Other slices must still wait, which only `MigrationThrottleTest` checks. |
| `SstCopyTest` | The test spares a source by hand. | Follows deleted behaviour | A source no longer says that it is busy, and queued fetches no longer spare it. What follows from sparing is checked as before, and `WeakSourceTest` has overdue pieces. |
| `RpcEndpointTest` | The old cases ask for compression, and a new one checks both ways. | Stricter | Their assertions are the same. |
| `RehearsalTest` | The key's count is first put on the disk, and the worker is restarted. | As strict | All five expected lists of runs are the same. The test now arranges the wait that it needs. |
| `RestartsTest` | The store refuses the runs until the worker is back, where it was slow at random. | As strict | The assertions are the same, and the failover is now sure to be under way. The heirs can no longer have part of the files by then, which was left to chance before. |
| `FlatKeysTest` | The large key is three times as large, and two cases are new. | Follows deleted behaviour | A key may now stay flat up to three times the limit for a while. A new case checks that one above the old limit opens if it keeps using its pages. |
| `DeletedRowsTest` | It tells the scan's reads by their caller, and not by their number. | As strict | The load is still held after one row, and no assertion changed. |
| `RowChoiceTest` | One case is new. | Stricter | The old cases have the same clock as before. |
| `MachinesTest` | The samples have named columns, and stolen time is checked too. | Stricter | The cut last line is still there. |
| `OutputIdsTest` | The result without an id comes from earlier code, and not from level 0. | As strict | It has the same fault, the same 80 s and the same assertions. |
| `RecordsInPartsTest` | A record of 21 MiB must go in parts and be read back, where level 0 had to hold it. The case of waiting for the level is gone. | Follows deleted behaviour | Both writers now always allow parts. |
| `JoinAtLevelZeroTest`, and level 0 in `StalledPartitionTest`, `SharedRewriteTest`, `GrownTableTest`, `VersionLoadTest` and `BatchesTest` | They were deleted, or moved to another level. | Follows deleted behaviour | [No job runs at level 0](../decisions/no-level-zero.md). A new case of `FeatureLevelsTest` raises such a job, but not one that stopped in a table's load or in a stall. |
| `FeatureLevelsTest`, `Rollout`, `FleetLevels`, `EarlierBuildsIT`, and the trial `level` in `promises` | They begin at level 1. | Follows deleted behaviour | Their checks are the same, one level up. The raise from level 0 no longer meets random faults. |
| `LevelChecker` | It takes the level from a restored or restated job too. | Stricter | It had kept an outdated level for those. It forgets open terms at a restore, as it does when a job is created. |
| `ProgressChecker` | An exemption for workers on probation came in `a1be5ac06` and went in `abee53392`. | As strict | It is exactly as it was. |
| `SimLog` | A search by time in an input finds no deleted record. It has a budget of batches, and no switch for zstd. | As strict | Kafka finds no deleted record either. The job's own topics answer as before. |
| `SimLoop` | It counts pauses and long calls as time that is not idle. | As strict | It is truer, and no check changed. It shifts what each seed does, and the decision admits two failures that went away unmended and can come back: a slow disk in `SlowWorkersTest`, and a long probation in seed 11. |
| `Simulation`, `SimDisk`, `SimStore` and `Weather` | A third of the seeds have a page cache, and three in seven have small brokers. | As strict | The checks are the same over more situations. The seeds with a page cache park fewer calls than they did. |
| `Disturber`, and the rest of the twins | A job can end, a run waits for a growth that is still to come, and there are alarms, mends and more operators. | Stricter | The ordinary twins have the same odds and the same excuses after a restore. Only the heir of a job with an end has its excuse noted earlier. |
| `Finale` (in the merge `3e4a05459`) | Where a backfill is allowed, it is drawn with odds of 0.8 and not 0.5. | As strict | The checks are the same, but fewer seeds end the heir of a disturbed job. We found no reason given. |
| `TwinsSimulationTest`, seed 4 of the alarms | A staged case in `BroadcastTimersTest` replaces it. | Stricter | The seed no longer drew the merge. The new case checks that the merge happens, and the rows that follow. |
| `EndedJobsTest` (`025c80a8b`) | The event that comes before the earlier one is at 10.5 s and not 45 s. | As strict | The test was wrong. With a disorder of 1 s, the event at 9.999 s was late by the manual. |
| `SameJoinsTest` (in the merge `81064b3a3`) | Lone results of Kafka Streams are dropped if it pairs that record too. | As strict | That is [a known difference](../decisions/everyday-operators.md#against-kafka-streams). None of our own results is dropped. |
| `TimersAheadTest` | It counts all keys that were loaded ahead since the move, and not those of timers alone. | As strict | No event is sent in that time, and the limits are the same. |
| `BurstsTest` | A cold key's pages must come in two answers and not three. One case is new. | Stricter | The first event now needs one round trip. |
| `StalledPartitionRemediesTest` | One case has an election that leaves commits unanswered again. | Stricter | The other cases are as they were. |
| `BroadcastTurnsTest`, `LookupsAfterAGrowthTest` and `StagedMaps` | They have new shapes and cases. | Stricter | The old shapes keep their seeds. Results are compared in order for each partition, and the old cases have one. |
| `TableJoinsTest`, `SameJoinsTest` and the twins' further operators (`be235b88a`) | Their outputs are appends, and not upserts. | Stricter | They see every result. |
| The planted bugs that existed | None was removed. Six were rewritten to fit the code, and name the same tests. | As strict | `send-what-nobody-can-read` now switches off the cut into parts, since the guard for level 0 is gone. |
| The new planted bugs | Three were given a scripted test in place of a seed, a simulated job or another case. | As strict | The bugs are the same. Nothing now shows that random runs notice marks that reach only one reader of a shared log. |
| The benchmark's kill, in `bench/engine/Tidewater.java` (`869adf177`) | It waits for the killed worker to exit before it deletes the disk. | As strict | The wait is inside the measured stretch, and the disk is still lost. The old order made the dying process free the files, which a lost disk does not. But failover times from before and after differ for this reason too, by about 0.3 s in the author's small trial. Several kills in a row are now also apart by each exit. |
| The other changed tests, and the recorded formats | They gained cases, or follow a signature, a unit or a message's wording. `MonitoringIT` takes its savepoint last. | As strict, or stricter | No recorded sample was removed. One optional field, a source's word that it is busy, left the list of numbers with its rule. |

## Afterwards
Four of the weaker checks were put back, and pass: the deadline on a loop that is 90% busy, the copy's 170 to 220 MB/s, the budget at 300,000 events a second, and early results in a backlog of large records.
The limit of 1,280 commits a second was tried again and fails, with 1,432. That left three, which another reader took up at `4d68e1e61`.

## The last three
### A survivor that loses its store
The case now runs at both settings of `SharedFailoverTest`, with its old limit of a quarter of the deadline, and passes.

### Commits for watermarks
The first limit was wrong. It allowed each of 32 workers one commit in an interval of 25 ms, which makes 1,280, and nothing for the test's own 200 events a second.
But an event brings a commit forward on purpose, once where it is read and once where it is answered. The same job without event time makes 399 commits a second.
So the limit is now 1,280 + 2 × 200 = 1,680, and the test has its first name again. The limit of 1,875 was only the budget's ceiling for empty commits.

| build | commits a second |
| --- | ---: |
| as it is | 1,432 |
| a reader asks for an early commit for each mark | 1,467 |
| a sender does so for each round of marks | 1,431 |
| the hop is always 2 ms | 1,119 |
| the first and the third of those together | **2,910** |

One such change alone brings next to no commit forward, since a wide job reads marks only once in an interval. The 1,432 were known before the limit was derived.

### A copy on a full loop
[The design](../decisions/copies-in-idle-time.md) gives up the old rates on purpose, so they cannot come back. It prices bytes so that a quarter of the loop keeps a move's pace, and a full loop owes a move 15%.
A large copy on a full loop therefore has three fifths of its pace. We calculated each limit from that first, and the code then met it.

| case | at `47b3386f1` | then | now | from |
| --- | --- | --- | --- | --- |
| 330 MiB under a backlog | 8 s, beside an idle core | 45 s | 40.2 s | 12.5 s of grace, 27.5 s at 12 MiB a second, and two windows of 0.1 s |
| 6 GiB, just after its grace | over 45 MB/s, with a core to itself | none | 32.2 MB/s, within 2% | three fifths of 6 GiB in the 120 s that are left |
| 6 GiB, to its end | none | 180 s | 161 s | the grace, 90.1 s until the pace has doubled, and 58.1 s for the rest |
| a stopping source | over 50 MB/s | 30 to 45 | also 39.8 MB/s, within 2% | three fifths of 6 GiB in 97 s |
| its deadline, on a loop that is a quarter idle | none | none | met, for 80, 100 and 120 s | the price |
| briefs | over 13 MB/s | none | over 13 MB/s, also while commits are delayed | the old limit. Without their floor they have 6.8 |

**The product is slower here than it was, and the tests now say by how much.** On a loop that is never idle, a move of 6 GiB ends 11 s late, and a stopping source's deadline is not met, so the store supplies the rest.

## Later changes
| test or checker | what changed | verdict |
| --- | --- | --- |
| The alarms' wait for timers ([IW9](../bugs/bug-IW9-alarms-give-up-during-the-wait-for-senders.md)) | After its 60 s it waits until 50 s and the idle timeout after an input's latest epoch. | It is longer only by a wait that the manual prescribes, and meets the first reader's two demands. Every call and late event is still due in 60 s, and only an input's epoch counts. The second limit is fixed when it begins, so moves cannot prolong it. With no new epoch it adds nothing, since no idle timeout is over 1.5 s. It is a little wider than it need be, since an epoch of one partition excuses the timers of all. The audit is the same. |
| The planted bug `take-a-jump-of-the-clock-for-a-gap` | It took away the wait before the search of the ticks. Since `1f49cd883` it takes away the search too. | **Weaker, and mended.** A new retry made the old test pass without the wait, and the wait then had no test. It is still needed if the clock jumps between the read of a record and that of its cut: without it, 7 of 18 such timings missed a change. `TicksTest` has that case now, and the old bug is planted again as `search-the-ticks-at-once-after-a-jump`. |
| `SamplerTest` | It passes no feature gate, and a batch has its first offset. | As strict. The gate was at the latest level, and is gone from the code. No assertion changed. |
| `RangeManifestTest` | It passes no feature gate, and names each snapshot's first commit. | As strict. No assertion changed. The gate was at level 0, so the test now runs with packed layers, as every job does. |
| `RekeyedLoad` | The events of a steady stage are a parameter. | As strict. The default is the same three million, and the audit is untouched. |
| The two gates that close a term of level 0 | Only `EarlierBuildsIT` reached them. | `LevelZeroTermsTest` reaches both, and each has a planted bug. Its older node is this build's code at level 0, so the old formats are still left to `EarlierBuildsIT`. |
| `Suite` (`73c6c27b6`) | The chaos tests go first, and the searches wait for them. | No limit, load or seed changed, and every test still runs. The chaos tests do have an easier machine, but the searches were never part of their stated load. So CI no longer starves them by chance. A run is longer by up to the time of the chaos tests. |
| `JoinWindowsTest` (`73c6c27b6`) | The expected failure of [JQ1](../bugs/bug-JQ1-a-join-asks-after-clocks-have-jumped.md) became an assertion. | As strict. The fix was partial, and two further scripts are now expected to fail. |
| `BroadcastStallsTest` (`73c6c27b6`) | It is new, for [TZ22](../bugs/bug-TZ22-a-stalled-table-spoils-a-backlog.md). | Its assertion is exact, but it had only one stall. Two stalls gave later rows, which is fixed. The twins still have no such stall; [the leads](../bugs/leads.md) say why. |
| `BundledSavepointsTest`, `OldSavepointsTest` and `EarlierBuildsIT` (`c3ad73fa4`) | They gain the data of 0.3.0. | As strict for the old data. The new case `metering-accounts` leaves out its output `hours`, so nothing checks that job's restored windows. The script that makes the data sleeps 25 s for one job, and judges nothing. |
| `LoadPolicyTest`, `LoadTrace`, `OutOfMemoryMarkIT`, `WorkerDirectoryTest` and `StagedFleet` (`02b6deb53`) | They follow signatures, and gain cases. | As strict. No limit or assertion changed. |
