# PB8b. An open transaction in a broadcast table stops lookups, and `status` does not name it

**Fixed** for broadcast tables. Writers with exactly-once delivery keep transactions open.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A lookup of another, committed row waited until the transaction ended. `status` called that a stall, and pointed to the table's stages, of which a broadcast table has none.

## Cause
`TableCopy.confirm` rightly waits for the high watermark, but `Sequencer` reports only `Wait.TABLE`.

## Fix
Once a range has waited for 10 s at a read that gives nothing short of the partition's end, the worker reports `broadcast-unavailable`, with the partition and the offset of the transaction. That report does not count as a failure of the load, since ranges go on without a table that has failed.

## Test
`MisleadingControlTest.ifItStaysOpenTheStatusNamesIt`.
