# CL15. The Connect example turned a NULL into its column's default

**Fixed.** Found in an outside test of d85756c7.

- **How it showed.** A job read `basic` for a NULL.
- **Cause.** `JsonConverter` does that unless it has `replace.null.with.default=false`. A reader cannot see it in the bytes.
- **Fix.** The example sets it for keys and values, and the manual lists it.
- **Test.** `KafkaConnectIT` has a NULL in a column with a default.
- **Cost.** None.
