# CL1. An output's keys changed their bytes with the rest of their file

**Fixed.** Found in an outside test of d85756c7.

- **How it showed.** After an upgrade that added a field to the value, 8 of 8 tombstones deleted nothing.
- **Cause.** The key's schema was the whole file, so it got a new id, which is part of its bytes.
- **Fix.** `OutputIds` writes the id of the subject's newest version with the same key, and makes upserts wait if there is none. Where versions cannot be read, it registers the key alone. See also [CL14](bug-CL14-key-id-registered-by-others.md).
- **Test.** `OutputIdsTest`, `HttpSchemaRegistryTest`.
- **Cost.** One more request for each keyed output when a worker starts, or 320 for 320 workers, whatever the partitions. If the exact schema is absent, up to two more for each version.
