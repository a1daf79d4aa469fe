# KV3. An import with two starts and `--bootstrap` crashed

**Fixed.** An import with a second `--start` can look its offsets up in Kafka.

- **How it showed.** Found in an outside test of recent fixes. The command ended with `ExceptionInInitializerError`.
- **Cause.** TU2's fix made Kafka's client under the job's class loader.
- **Fix.** `StartsWithNewStages` looks them up under its caller's loader.
- **Test.** `ImportedFieldsTest.theStartsOfNewStagesAreNotLookedUpWithTheJobsClassLoader`.
- **Cost.** None.
