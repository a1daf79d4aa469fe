# KV1. Two key types of one output got the same schema id

**Fixed.** Each key type of an output keeps its own schema id through a restart.

- **How it showed.** Found in an outside test of recent fixes. After a restart, site 7 replaced the row of meter 7.
- **Cause.** CL14's fix recorded ids by topic, and a codec took the first whose key had its shape.
- **Fix.** Ids are recorded by topic and subject, and a codec prefers its own schema's. A renamed subject starts with none.
- **Test.** `KeySchemaIdsTest.keysOfAnotherSubjectDoNotTakeTheRecordedId` and `OutputIdsTest.aKeyWhoseOwnSchemaIsRecordedKeepsItBesideAnEarlierOneOfTheSameShape`.
- **Cost.** A subject's name for each id in each of 320 assignments. Nothing for each partition.
