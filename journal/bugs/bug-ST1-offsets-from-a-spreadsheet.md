# ST1. A spreadsheet's offsets were misread

**Fixed** before any release had it. Rank 1: a job would have counted events twice, or skipped them, and said nothing.

## How it showed
It was found by reading. In a table of `kafka-consumer-groups` that had been through a spreadsheet, `"1,041"` was read as the offset 1. With tabs, an empty cell of `CURRENT-OFFSET` took the number in `LOG-END-OFFSET`.

## Cause
Any comma, semicolon or run of blanks ended a column, even inside quotes. A row with too many columns was refused, but not if its last cell was empty or the header ended in `CLIENT-ID`.

## Fix
Rows are split only at their header's separator, and not inside quotes. Both files are now refused with the line and the cell. Four cases of `OffsetsFileTest.whatIsWrongIsNamedWithItsLine` fail without that.
