# JB2. `join` lacked a row that was deleted between the job's creation and its first read

**Fixed.** Wrong answer.

## How it showed
Found in an outside test of d85756c7. A customer signed up, used the service and was deleted before the first worker started. The use got no plan.

## Cause
The join's load began at the job's creation, but deleted rows were left out up to the first read.

## Fix
Only a tombstone from before the job's creation hides a row. Later ones are guarded as in [JB1](bug-JB1-deleted-rows-skipped.md).

**Cost.** `DeletedRowsTest.APlainJoin` fails without the fix.

## Test
A job that waits longer than `delete.retention.ms` for its workers can block, but only after an election during its load.
