# KV5. An imported stream did not wait for a new table

**Fixed.** After an import with a second `--start`, a stream waits for a new table to load.

- **How it showed.** Found in an outside test of recent fixes. 20 of 20 orders got no item.
- **Cause.** TU2's fix kept the stream's `begun`, which held only for its old tables.
- **Fix.** A stream that starts after a new stage is imported as not begun.
- **Test.** `ImportedFieldsTest.aStreamThatHasBegunWaitsForANewTable`.
- **Cost.** The stream waits for all its tables, as after an import with a file of offsets. See also [OX2](bug-OX2-added-table-moves-a-load.md).
