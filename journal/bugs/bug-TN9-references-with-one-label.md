# TN9. Two Avro references with one label stopped the job

**Fixed.** Found in an outside test of the codec fixes that followed d85756c7.

- **How it showed.** `status` said that `Money` was undefined.
- **Cause.** CL12's fix skipped a label that it had seen.
- **Fix.** A reference is skipped only if the full name of its type is the same too.
- **Test.** `AvroInputsTest`.
- **Cost.** Each reference is parsed once more for a new id.
