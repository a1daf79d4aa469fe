# G40. A wide job's next leader did not look for a lost commit's late results

**Fixed.** Rank 3, wrong answer.

## How it showed
It was found by reading, in an attack on [E6](bug-E6-lost-commits-results-arrive-late.md), by somebody who had not written that fix. In the simulator, a job with 5,000 output partitions lost a commit, failed over and changed its leader.
A result of that commit then arrived in the last partition, and the job called itself healthy.

## Cause
After an election of its journal, every output partition is asked again about a failed term. The control log had room for 2,048 such pairs of term and partition. The rest were kept only in the leader's memory.

## Fix
All of them are logged, in columns (`LateEnds`), at about 14 bytes each. They leave the log a whole term at a time. The log holds 262,144. A term that would pass that does not end until there is room. `status` says so, and `accept-loss` ends the wait.

**What it cost.** For about ten minutes after such a failover, a restatement of the control log is larger: by 1.4 MB if 320 workers with 320 output partitions all fail over. If workers times output partitions is over 262,144, and all fail over
after an election, the rest wait for up to those ten minutes. The control log has three new fields, which an earlier build skips, so such a leader does not ask again.

## Test
`WideOutputsTest.aLateResultInAnyPartitionIsReportedByTheNextLeaderAndOnlyOnce` found no problem in `status` without the fix. `LoggedTailsTest` fills the room, and measures the restatement. No test has a failover that waits for room.

## Attacked
A new tester read the change and found nothing. No run was wide enough to meet the limit.
