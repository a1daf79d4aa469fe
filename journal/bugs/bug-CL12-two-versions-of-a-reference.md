# CL12. Two versions of one Avro reference stopped the job

**Fixed.** Found in an outside test of d85756c7.

- **How it showed.** `status` said that `Money` could not be redefined.
- **Cause.** References were told apart by subject and version.
- **Fix.** They go by name, depth first, and the first counts.
- **Test.** `HttpSchemaRegistryTest`.
- **Cost.** None.
