# K16. One record that exhausts the heap kills every worker, and nothing names it

**Fixed.** Rank 2, outage.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
Two workers and a spare were dead within 20 s, and `status` said to start more. The heap need not be full: `"ab".repeat(Integer.MAX_VALUE)` throws the same error, and ended four workers in 5 s.

## Cause
The JVM exits at once, and nothing recorded which call it was in. Catching the error would blame whichever event met a full heap.

## Fix
A worker writes the call that it is in to 40 bytes of a mapped file (`CallTrace`), which the kernel keeps however the process ends. The next process in that directory reports it before it joins.
When memory has run out twice in one call, the leader logs it as it does a hung call. The range is then blocked, `status` names the record, and an upgrade, `retry-record` or `skip-record` goes on.
A call that died while it ran ahead of its turn, on state that could still change, is only kept from running ahead, so it can cost two more deaths.
Nothing is skipped or sent to the dead letters by itself. It also covers timers and views. A crash in native code and the kernel's own killer look like kills, so they only [pause the call](bug-X1-kills-block-a-sound-call.md).

Inferring the record from deaths at one offset was weighed and left, since plain crashes would then block sound records. Here both deaths must fall inside the very same call.

It costs four stores to memory for each call, a hash for each timer and view, one message and two fields. The record still kills workers until two deaths have been reported, so they must be restarted, and with the same `--dir`.
A leader keeps the first death only in memory, so a change of leader can cost one more.

## Test
`DeadlyCallsTest.aRecordThatExhaustsTheHeapIsNamedAndThenCostsNoMoreWorkers` was an expected failure before the fix, and now also takes the way out. `oneDeathInACallBlocksNothing`, `aCallThatWasFatalOnlyOnOldStateDoesNotBlockItsRecord` and `aViewThatExhaustsTheHeapCostsNoMoreWorkersOnceItIsNamed` are beside it.
On real processes the first reproduction still lost all three workers. Once they were started again, all lived, and `status` named the offset.

## Attacked
The tests fail when the leader ignores the reports. Kills could block a sound call, which is [X1](bug-X1-kills-block-a-sound-call.md).
