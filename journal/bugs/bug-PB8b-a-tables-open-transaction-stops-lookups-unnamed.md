# PB8b. An open transaction in a broadcast table stops lookups, and `status` does not name it

**Open.** Writers with exactly-once delivery keep transactions open. A keyed `join` waits likewise.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A lookup of another, committed row waited until the transaction ended. `status` called that a stall, and pointed to the table's stages, of which a broadcast table has none.

## Cause
`TableCopy.confirm` rightly waits for the high watermark, but `Sequencer` reports only `Wait.TABLE`.

## Test
`MisleadingControlTest.ifItStaysOpenTheLookupGoesOnOrTheStatusNamesIt` is expected to fail. It passes if the transaction commits.

## A way around it
Keep the writer's transactions short.
