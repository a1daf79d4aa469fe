# A fourth reading of the changes since `f82a90be`

A tester who wrote none of these changes read what [the third reading](third-reading-after-f82a90be.md) had left out, and gave [the outside check](../../promises/README.md#changes) a third job.
Everything ran on four crowded cores, so no time here is a measurement. The *trial build* was `08857d88` with `a7e5b1b9`, `471dd4e2`, `edc72994`, `e97a9efa`, `ad1f7d80` and `71720f4b` merged in.
It had growing tables, combining, chaining, local plans, the new rules for slow workers, and Kafka's I/O on the loop. Later changes were not checked from outside.

## Found by reading
[ST1](../bugs/bug-ST1-offsets-from-a-spreadsheet.md), [ST2](../bugs/bug-ST2-wrong-counts-on-a-mirror.md) and [ST3](../bugs/bug-ST3-settings-that-kafka-never-got.md) are fixed.
One guess was wrong: `--start group:` does refuse a group that is rebalancing, since Kafka still shows its assignments. `GivenOffsetsIT` now says so.

## Failed runs
| run | what happened | outcome |
| --- | --- | --- |
| `promises/check.sh 6102 40 changes` on `45f636bb` | PR3 and PR92: a meter's events came out of order in the added stage | The new judge was wrong. It asked for an order across different keys and partitions of an output. It now asks within each key, and the same record passes: 30 faults, 55,246 usages, and topics trimmed |
| `promises/check.sh 6104 40 changes` on the trial build | PR94: nothing was trimmed. All other promises held, through 26 faults and 54,634 usages, while a table and its stream grew from 6 partitions to 9 and 18 | To save five minutes, the check made the leader's clock leap, which also timed out the leader's requests to Kafka. That was taken for the cause, but see the next row |
| `promises/check.sh 6108 0 changes=trims` on the trial build, with no such leap | PR94 again: nothing was trimmed in 330 s. All 36,264 usages were right | By the code, the check waits too little. A worker first reports its floors five minutes into its term, and the leader looks every five, so a trim can take ten. That fits all three runs, since the leader of 6102 began a minute after its workers. The check now waits eleven minutes |
| `promises/check.sh 6109 0 changes=trims` on a later build, beside a whole CI run | PR94: 6 of 30 partitions still began at 0 after 660 s. PR85: one of 29,256 results of the join had a later row | The check was wrong in both. See [below](#seed-6109) |
| `simulate`, seeds 580, 832, 1206, 1595 and 1927 on `08857d88` | The checker crashed | The fix of [K67](../bugs/bug-K67-checkers-that-excuse-too-much.md) looked up a record's producer in a topic that had been created again. It now comes with the record, and all five pass on that commit |

In seed 6104 the change of the graph began over a minute late. The new workers' check of the stored state kept losing a race with the journal's trims, and tried again only every 12 s. That run has `snapshot-age=6s`. See [GR4](../bugs/bug-GR4-trial-that-waits-for-a-trimmed-span.md).

### Seed 6109
**PR85.** Call 111509 was joined with change 112003, which was sent 132 ms after the call had been acknowledged. That change is one of those with which the check closes time, so it is stamped 30 s ahead.
If two records are read promptly and within 100 ms, and their stamps are too far apart to be true, `SourceTime.follows` lets the event see the change, as [the protocol](../../docs/protocol/joins.md#what-the-join-does) says.
No other rule fits. The key's next call, which is stamped 1 ms before the change, got the earlier row, so that row was still kept and the stream's progress had not passed the change.

PR85 holds "if the senders' clocks agree", and the judge had left that condition out. It now also allows a change that is stamped over 0.4 s after its own acknowledgement and was sent within 0.5 s of the call's.
Only the closing changes are stamped so. The same record then passes PR85. The manual was wrong too: it said that skew matters only for a record that is sent after a change. It now gives this case.

**PR94.** The message had no names, but by the order of the map that it printed, the six zeros are the six partitions of the topic to `slices`. All partitions of the other four topics were trimmed.
The job was killed about two seconds after it began. The ranges of `calls` still waited for the table, and both they and those of `slices` began again at offset 0.
So that topic very probably had no record from before the clocks moved, and none that was an hour old. The brokers' disks were not kept, so this is inferred.
The check now waits until each partition has a record before it kills the job, and names the partitions. It asks the same of them, within the same time.

With shifted clocks the brokers used 3,146 s of processor time in eleven minutes, and the workers 29 s. Nobody has looked into why.

## Runs that passed
| run | |
| --- | --- |
| `promises/check.sh 6103 0 earlier-data`, from `f82a90be` to `2af26393`, with `RATE=200` and `SHRINK=4` | 13 faults and 28,173 events. A second job started from the earlier build's savepoint |
| `promises/check.sh 6106 0 slow-machines,coming-home` on the trial build, with `RATE=150` and `SHRINK=4` | 11 faults, 30 orders and 38,988 events |
| `promises/check.sh 6109 0 changes=trims`, once, with the corrected check | All 30 partitions were trimmed, and then every worker and controller lost its disk. All 61,735 usages and 24,498 results of the join were right |
| `check.sh doctor` on the record of 6102 | The judge named the right promise for each of 15 spoilings. The one for PR105 was added later, and has not run |
| `simulate` with the narrower checkers | `OUTPUTS` 150 from seed 1, and 24 each of `LEDGER`, `STALLS` and `OUTPUT_IDS` from seed 130000 |

Only read, with nothing found: the codecs for schema registries, `ExcessSearches`, and the wait for a scheduled savepoint. No run had a registry, a real login, or workers with skewed clocks in a join.
`chaos` was not run, so its narrower rule for blocks has only unit tests.

## Tests and models that had changed
| change | verdict |
| --- | --- |
| `FalseAlarms` joins records in parts | Stricter. It used to pass over a decision that was written in parts |
| `growth.pml`: marks from several sources, and reads that need no question | Sound as modelled. Its denial never lags, and it has only two growths |
| `GrowingInputTest` | Stricter: no dead letter, where it allowed a dozen for each worker |
| `StagedCounts.saveAndLoseTheJob` and `LogTap.through` | As strict. No assertion changed |
| `TimerQueueTest`, and the deposed leader of `GrowingInputTest` | As strict, and stricter |
| `LocalPlansTest` | Its rule changed. A rescue may cost twice its budget, but must now level the worker |
