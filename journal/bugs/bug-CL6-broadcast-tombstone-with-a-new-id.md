# CL6. A broadcast table ignored a tombstone whose key had a schema id that was being looked up

**Fixed.** Found in an outside test of d85756c7.

A sender's key schema gained a comment, and the sender deleted a discount. Later events still got the discount, and `status` said healthy.

**Cause.** A tombstone was dropped if its key threw a `BadRecordException`, and "not answered yet" is one.

**Fix.** The table's reader decodes each key, and waits at one whose schema is pending. A row whose value is pending now gives `schema-pending`, for events and timers, and not advice to skip a record.
A tombstone whose schema the job cannot read blocks lookups, unless it follows a row with the same bytes. See [the decision](../decisions/one-index-for-a-broadcast-table.md).

**Test.** `BroadcastKeysTest`: `aTombstoneWhoseSchemaIsBeingLookedUpIsAwaited`, `aRowWhoseSchemaIsBeingLookedUpIsNoBadRow` and `aTombstoneWithAnUnknownSchemaHoldsLookupsUntilEitherAdviceIsFollowed`.

**Cost.** Every worker decodes every key that it reads, outside the job's calls. Once compaction has removed a row with a garbage schema id, its tombstone stands alone, and blocks a worker that
loads the table until Kafka removes that too or the pair is sent again. Nothing tells it from a real deletion under an id that the job has not been told of.
