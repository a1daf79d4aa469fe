# KN4. After a pause, a broadcast table prices events by a later change

**Open.** A broadcast table keeps only its latest rows, so after a pause or a failover an event can be priced by a later change. Use `join` or `joinAsOf` where that matters.

## How it showed
Found in an outside test of d85756c7. A worker was paused, and 20 of 20 events got a price that was sent 3 s after them.

## Cause
A worker keeps no earlier version of a row.

## What is left
One attempt, with stored versions and a lookup as of the event's time, was built and undone. An outside test found six regressions in it, one with no fault. Its code was not kept. The next should choose among versions by `RowChoice`'s rule, and must keep them through a failover.

## Test
`BroadcastKeysTest.aBacklogSeesTheRowsOfItsTime`.
