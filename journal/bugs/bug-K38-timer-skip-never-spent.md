# K38. A skip of a timer was never spent, and then skipped another

**Fixed.** Rank 2, lost data.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
It was found by reading, and then staged. A worker committed the skip of a timer, and died before its next heartbeat. The job later set a timer with the same key, time and tag, and that one was dropped too.
Each such skip also kept one of the 256 places for standing remedies.

## Cause
Only the worker's memory said that the skip had been used.

## Fix
The commit that deletes the timer now names the skip, and the range's checkpoint keeps the latest 256 such names. A later owner never uses one of them, and reports it, so that the controller logs it as spent.

It costs a new field in a commit's section and in a checkpoint, which is empty until a timer is skipped. A skip that an earlier build has left standing is still used once more.

A savepoint still carries no orders to skip, on purpose. A job that starts from it blocks on the same record and loses nothing. Its code may have been mended, and an old order would then drop a record that it can process.

## Test
`SkippedTimerTest` kills the workers at the skip's dead letter. Without the fix, the next timer is lost.

## Attacked
In the simulator the controllers were killed at the skip as well, the worker died then or 100 s later, and the next owner was killed again at its start. In all six runs the next timer fired.
