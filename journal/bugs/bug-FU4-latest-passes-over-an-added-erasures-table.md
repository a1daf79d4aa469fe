# FU4. An import with `--start latest` never reads the table of an erasure that it adds

**Open.** Wrong answer, while the job is healthy. Found in an outside test of 440d74830. 47b3386f1 has it too.

## How it showed
An export was imported with `--start latest` into code that had gained `erasedBy`. Customers who stood deleted kept their counts, in two of two runs.

## Cause
`Import.bringsRowsOf` says yes for any table that leads to imported state, so that its changes do not count twice. The table then starts at its end. But an added erasure has never seen those changes.

## What a fix needs
The export's writers show that its job lacked the table's stage. But they say the same of a table that was only renamed. To read that one again would erase what its deleted keys have gained since. So the import must compare topics and operators, and not names.

## Test
`ImportedFieldsTest.latestStillLoadsTheTableOfAnErasureThatTheImportAdds` is expected to fail.

## A way around it
Give `--start exported --start earliest`, or a file of offsets with the table at its start.
