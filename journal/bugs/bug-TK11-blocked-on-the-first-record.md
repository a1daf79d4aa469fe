# TK11. A job that was blocked on its first record skipped what retention deleted

**Fixed.** Rank 2, lost data.

## How it showed
Found by a tester of the earlier fixes, who had written none of the code. On real processes, a new job read offset 0 and waited there for a service. Four more events came, all five were deleted, and the worker was killed.
Its successor began at the sixth, and the job was healthy.

## Cause
A new job's start moves along with retention until the partition has been begun. `InputWatch` took it for begun only once a range had committed past its start, or had no lag.

## Fix
Any read that a range reports begins the partition. It costs nothing, except that such a job now blocks until `reset-input`.

A worker that dies between its first read and its next heartbeat has told nobody, so that still counts as never having read.

## Test
`FirstRecordTest` fails without the fix.

## Attacked
A new tester, on real processes, reran the first case, which now blocks.
