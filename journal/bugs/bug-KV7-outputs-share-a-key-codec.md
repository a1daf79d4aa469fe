# KV7. Outputs that shared a key codec stalled the job, or moved its keys

**Fixed.** Outputs that share a key codec with `withSubject` each keep their own schema id.

- **How it showed.** Found in an outside test of recent fixes. An upgrade added such an output, and nothing was processed.
- **Cause.** Both outputs had one codec object, so each replaced the other's lookup.
- **Fix.** `SchemaRegistryCodec` has a variant for each topic.
- **Test.** `OutputIdsTest.outputsThatShareACodecAndItsSubjectEachKeepTheirOwnId`.
- **Cost.** One lookup for each such output as each of 320 workers starts. Nothing for each partition.
