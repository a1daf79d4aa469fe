# LD2. A function never saw the records of a key that was deleted later

**Fixed.** Lost input.

## How it showed
Found in an outside test of d85756c7. A new stage with `takingTombstones().acceptingCompaction()` got only the tombstone of a key, and none of its three events.

## Cause
That of [JB1](bug-JB1-deleted-rows-skipped.md), in a stage with no table.

## Fix
That of JB1. Only a table for plain joins has any row left out.

**Cost.** `DeletedRowsTest.AFunctionThatTakesTombstones` fails without the fix.

## Test
As for JB1.
