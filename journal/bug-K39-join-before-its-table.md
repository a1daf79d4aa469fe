# K39. A join does not wait for its table

**Open.** Rank 2, wrong answer. When a job starts on a backlog, `join` gives its records no row, or an old one, although the table's topic already holds the right one. Use `joinAsOf`, or start the stream's senders once the table's lag is 0.

## How it showed
In a trial of 0.1, all 50,000 transactions of a backlog got no customer.

## Cause
The table and the stream are read by two stages, which send to the join's topic side by side. Nothing orders one after the other.

## Fix
Nothing has been tried. The stream should wait until the table has been read to the end that it had when the job began, and all of that has been published to the join's topic.
A stage cannot yet wait for another. The controller would have to hold the stream's stage back, as it does to stop at a savepoint, and a job would have to say which stage waits for which.

## Test
`SilentMistakesTest.aJoinSeesTheRowsThatItsTableHadBeforeTheJobBegan`, which is expected to fail.
