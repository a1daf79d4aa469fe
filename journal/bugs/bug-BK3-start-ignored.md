# BK3. `--start` was ignored for a stream whose aggregate is a table

**Fixed.** Wrong answer.

## How it showed
Found in an outside test of d85756c7. A job that started from a file of offsets published 1,100 receipts for 100.

## Cause
`asTable()` marked the stage before it as a table, whatever else that did, and `--start` without a topic leaves tables out. Behind a `keyBy` and an operator it marked no source, so `latest` skipped rows.

## Fix
Once the job is whole, a source that leads to a table and has any other use is marked as both. At first a file or a group held for it, which was [TL5](bug-TL5-offsets-empty-a-reduced-table.md).
`latest` and a time are refused for a new stage until the topic is named: a `reduce` may keep the latest row or a sum, and only the operator knows. The log names each table that is left out.

**Cost.** Such a job needs `--start TOPIC=earliest` to read that topic whole.

## Test
`StartWithoutATopicTest` fails without the fix for three shapes of stream, and holds four shapes of table as they were.
Since TL5's fix, the script that first showed the bug gives no verdict. The controller logs the refusal and starts nothing, but stays up, and the script waits for it to exit.
