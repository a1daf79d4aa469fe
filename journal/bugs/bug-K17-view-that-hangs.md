# K17. A view that hangs lets a reader kill one worker with each read

**Fixed.** Rank 2, outage.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
Three reads of one key ended a worker and both spares.

## Cause
A hang was logged by its record or timer, and a view has neither.

## Fix
A view's hang is logged by the hash of its key and the build. Workers with that build decline that key's view, and `status` says so, until an upgrade or `retry-record`. Reads by name and the key's events go on.

It costs a hash for each read. Each of the first three keys whose view hangs still costs one restart.

## Test
`DeadlyCallsTest.aViewThatHangsCostsOneRestartHoweverOftenItIsRead` was an expected failure before the fix. In the first reproduction, four reads now cost one worker.

## Attacked
The test fails when the view is run all the same. A view that hangs for many keys still cost a worker for each, which is [X3](bug-X3-view-that-hangs-for-many-keys.md).
