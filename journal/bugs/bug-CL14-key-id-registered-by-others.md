# CL14. An output's keys moved if somebody else registered their new schema

**Fixed.** A job records the schema id that each output's keys are written with, and later code keeps it while the key is the same.

- **How it showed.** Found while fixing [CL1](bug-CL1-output-keys-move.md). A key's subject was given the upgraded job's exact schema from outside. The job wrote that id, and 8 of 8 tombstones deleted nothing.
- **Cause.** Each worker inferred the published id from the subject's versions, and a registry cannot tell which of two equal versions a job has used. For the same reason five refused listings could move the keys.
- **Fix.** Workers report the id, and the leader logs it with the output. Assignments, savepoints and exports carry it. See [the decision](../decisions/recording-key-ids.md).
- **A wrong guess.** The first fix passed its tests and failed on real processes. A worker's warm-up had chosen an id before any assignment came. The codec now looks again if that is not the recorded one.
- **Limits.** It needs feature level 2. A job that has recorded nothing yet chooses as before, and so does a new job that starts from no savepoint.
- **Test.** `KeySchemaIdsTest`, the codecs' `OutputIdsTest.aPublishedKeyKeepsItsIdWhenOthersRegisterItsNextSchema` and the one after it, and `HttpSchemaRegistryTest.aRecordedKeyKeepsItsIdHoweverOftenTheListingIsRefused`.
- **Cost.** Once for each keyed output: one record in the control log, and one more assignment for each of 320 workers. Nothing for each partition. A starting worker makes the same two requests as before
  if its schema is the recorded one. Otherwise it makes up to five more for each recorded id, and its first range waits for those.
