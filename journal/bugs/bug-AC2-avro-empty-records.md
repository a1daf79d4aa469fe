# AC2. Nested empty Avro records hung a worker

**Fixed.** Found in an outside test of d85756c7.

- **How it showed.** Six bytes stood for 2^40 records.
- **Cause.** Only the items of arrays and maps were counted.
- **Fix.** Every value is charged to the `HeapBudget`.
- **Test.** `AvroInputsTest`.
- **Cost.** Up to three million steps for such a record.
