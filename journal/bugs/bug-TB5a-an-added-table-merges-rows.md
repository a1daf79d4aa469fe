# TB5a. A broadcast table that an upgrade added merged rows with an unread field

**Fixed.** Found in an outside test of d566e0a1f, as a hole in the fix of [PB1a](bug-PB1a-keys-with-an-unread-field-merge.md).

## How it showed
A new job gained a table whose rows' keys differed only in a field that the type lacked. The lookups gave one row for both, where the manual says that they wait. `status` did report the field.

## Cause
A table is checked only if all the job's code has checked it. Code that had never read the table looked the same as code that had read it unchecked.

## Fix
Each version of the code also lists the tables that it reads unchecked, and says that it has listed all. Code of 47b3386f1 says nothing, so a job that has run on it still goes on, and reports the field.

## Test
`ShardedKeysTest.aTableThatAnUpgradeAddsIsCheckedUnlessEarlierCodeMayHaveMergedItsRows`.
