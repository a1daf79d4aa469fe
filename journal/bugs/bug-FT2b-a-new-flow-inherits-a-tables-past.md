# FT2b. A new input's lookup behind a `keyBy` stops for `order-join`

**Fixed.** The fix of [TG2b](bug-TG2b-a-moved-lookup-takes-its-backlog-for-a-backfill.md) caused it, and no release had it.

## How it showed
It was found in an outside test of that fix, on real processes. An upgrade added an input, a `keyBy` and a lookup of a table that the job already had, and that Kafka had compacted. The new stage blocked at its first record.

## Cause
The new stage took over the table's past, so the new input's history was no backfill, and needed rows that were gone. Only a stage that reads a new input itself was spared.

## Fix
A stage takes the past over only if every input that leads to it goes on from where the job had stopped. One that is fed by both kinds begins anew, which is part of [TG2c](bug-TG2c-a-lookup-moves-to-a-running-stage.md).

## Test
`MovedLookupTest.aNewInputsHistoryIsABackfillBehindAKeyByToo`, which has a planted bug.
