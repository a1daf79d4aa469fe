# EA1. Some checks had been eased after they failed

**Fixed.** They were listed in an outside reading of d85756c7, and by second readers of later changes.

| check | what it let pass | now |
| --- | --- | --- |
| The judge of exits | A SIGKILL that the check had not sent, and any worker's exit with 0 | Both break PR42, the second if a later status still has that process as active or spare. `check.sh doctor` plants both. |
| `LEDGER` 92013 and 92059 | The job never followed a growth, since the oracle lacked the records that were sent after it | Odd seeds follow by themselves, and even ones after `follow-input`. Every such record must count once. `GROWN_LEDGER` ends each seed that way. |
| `GROWING_JOINS` 65 | Nothing. The simulated operator had trimmed by the sum of a range's offsets, and so deleted unread records | It stays as it is, and the seed passes. |
| `BroadcastBusyTableTest` | Every problem but a question | It allows only the notice of a slow worker, and with it that the job is one worker short. |
| `BroadcastStagesTest` | A window's failover, which it never reached, and KN4a's wrong rows for a key that has seen a later table | Each outage is a case of its own, and exactly those rows are an expected failure. |
| `JoinBacklogTest`, `JoinWaitsTest` | A first event before the first row, and sixty timings of a join that has been given no order | Both are tested again. |
| `FeatureLevelsTest` | The rise from level 1 | It is tested, pinned and unpinned. |

The ledger's oracle knows one partition for each key. So after the growth it checks results, order and final states, but not that a result was committed before it was shown. `GROWTH` has the faults in mid-growth.

## Checks that were wrong
- `OUTPUTS` seed 339 reported a result as published twice. The operator had agreed to two repeats, and this was the last but one that Kafka had kept. The checker also counted a later one that an unclean election had lost. It no longer does, and the number of repeats is bounded as before.
- `CALM_COPIES` seed 47 reported that nothing moved while 27 kB landed at 3 kB/s. Landing now counts as progress, but only while no event waits. The limit of a minute stays.
- `LongCommitIntervalTest` wanted no problem in one status of a job whose events wait 10 s against an objective of 5. PR114 requires that report, so it had passed by the chance of its moment. It now allows only that report, for a wait of under two intervals.
- `GrownOutputTest` gave the leader six polls to find a growth, and all six drew the broker that was behind. That was [a bug](bug-CX1-one-broker-hides-a-grown-output.md) after all, and the test now allows one poll.

## Checks that a second reader found too narrow
- `BroadcastBusyTableTest` allows only the notice of a slow worker, and beside it that a worker is missing.
- `BroadcastStagesTest` reaches its failover, and expects exactly KN4a's failure where it accepted those rows.
- `ProgressChecker` no longer counts landed bytes that fall, and `KnownIssuesTest` sees ids with a suffix.
- `GraphChangeTest` holds up the records of a dropped stage itself, and fails if stages stop undrained.
- **Unchanged:** the promise check's `trims` tells `usage` to go by stamps before it moves the job's clocks an hour ahead of the senders'. So that step does not cover the default, under which the job asks.

## Runs
- `check.sh 930001 60` and `check.sh 6109 40 changes=storm` passed with the stricter judge, and with no excuse for PR85. The second tells its join to go by stamps.
- `LEDGER` 92013 and 92059, and `GROWING_JOINS` 19 and 65, passed. Later changes have given those seeds other dice.
- 58 of 60 `GROWN_LEDGER` seeds from 92000 failed at first, since `ProgressChecker` compared the sum of a range's offsets with one partition's end. It now compares each source with its own.
- Seed 92052 then still failed, before its growth. That is [BX3](bug-BX3-progress-checker-misjudges.md).
