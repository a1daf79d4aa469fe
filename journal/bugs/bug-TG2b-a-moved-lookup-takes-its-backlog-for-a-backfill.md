# TG2b. A lookup that moves to another stage gives its backlog the latest rows

**Fixed** from feature level 4, for a new stage and for a start from a savepoint. The job was healthy.

## How it showed
It was found in an outside test of 00a6ff5ef, on real processes. A job was 25 s behind, and an upgrade put a `keyBy` in front of its broadcast lookup. 277 of 690 events got a row from up to 28 s later. Another test saw the same in the pause of the upgrade that gives a source its first state, and so re-keys it (TF8). Both scripts now pass.

## Cause
Each range records since when it has read a table, and takes earlier events for a backfill. The new stage had no such record, although the job had always read that table.

## Fix
A stage that begins to read a table takes over the record of the range that had come least far in it (`MovedLookups`). A complete drain logs that range's checkpoint among its closings, which the new leader already reads.

A stage that goes on running gets no checkpoint from the leader, which leaves [TG2c](bug-TG2c-a-lookup-moves-to-a-running-stage.md).

## Test
`MovedLookupTest` and `GapsInTheTicksTest.alsoIfItsLookupHasMovedAcrossAKeyBy`, which have planted bugs.
