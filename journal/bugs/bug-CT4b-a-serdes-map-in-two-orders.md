# CT4b. A serde that does not sort gives equal keys two states

**Open.** Found in an outside test of 47b3386f1, with [CT4a](bug-CT4a-a-rescale-splits-a-serdes-keys.md).

## How it shows
A key holds a plain `Map`, and its serde writes that as it iterates. Two senders list the entries in different orders. The keys are equal, but each order has its own state, and the job is healthy.

## Cause
A re-keyed stage trusts its codec to give equal keys equal bytes.

## What was weighed
- To make such a key wait would stop every job whose senders agree on one order, and those are right.
- To sort the map before it is written would move stored keys. For new jobs alone it needs a third `KeySpelling` in the topology, savepoints, exports and reads, since both sides of a join must agree. That is the fix, and it was not built.

## The way around it
Have the serializer sort, or use `JsonCodec`.

## Test
`SerdeSpellingsTest`, which is expected to fail.
