# EA1. Some checks had been eased after they failed

**Fixed.** They were listed in an outside reading of d85756c7, and by second readers of later changes.

| check | what it let pass | now |
| --- | --- | --- |
| The judge of exits | A SIGKILL that the check had not sent, and any worker's exit with 0 | Both break PR42, the second if a later status still has that process as active or spare. `check.sh doctor` plants both. |
| `LEDGER` 92013 and 92059 | The job never followed a growth, since the oracle lacked the records that were sent after it | Odd seeds follow by themselves, and even ones after `follow-input`. Every such record must count once. `GROWN_LEDGER` ends each seed that way. |
| `GROWING_JOINS` 65 | Nothing. The simulated operator had trimmed by the sum of a range's offsets, and so deleted unread records | It stays as it is, and the seed passes. |
| `JoinBacklogTest`, `JoinWaitsTest` | A first event before the first row, and sixty timings of a join that has been given no order | Both are tested again. |
| `FeatureLevelsTest` | The rise from level 1 | It is tested, pinned and unpinned. |

The ledger's oracle knows one partition for each key. So after the growth it checks results, order and final states, but not that a result was committed before it was shown. `GROWTH` has the faults in mid-growth.

## Runs
- `check.sh 930001 60` and `check.sh 6109 40 changes=storm` passed with the stricter judge, and with no excuse for PR85. The second tells its join to go by stamps.
- `LEDGER` 92013 and 92059, and `GROWING_JOINS` 19 and 65, passed. Later changes have given those seeds other dice.
- 58 of 60 `GROWN_LEDGER` seeds from 92000 failed at first, since `ProgressChecker` compared the sum of a range's offsets with one partition's end. It now compares each source with its own.
- Seed 92052 then still failed, before its growth. See [the leads](leads.md).
