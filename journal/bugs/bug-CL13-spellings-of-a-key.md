# CL13. Two spellings of a key had two states in a job's first stage

**Fixed.** A stage that starts empty is re-keyed if its key codec has several spellings. Stages that have state keep the layout that they began with.

- **How it showed.** Found in an outside test of d85756c7. A JSON key whose fields came in another order, or a serde's key under a new schema id, started afresh: totals were 10, 10.
- **Cause.** A first stage found its state by the sender's bytes, and Kafka had put the two spellings in different partitions.
- **Fix.** See [the decision](../decisions/spellings-of-a-key.md), and [the manual](../../docs/codecs.md#spellings-of-a-key).
- **Limits.** A stage that began below feature level 3 still goes by the senders' bytes, until it is exported and imported. A function with timers in event time blocks at another spelling.
  Two spellings are in no order, as a key's two schema ids are, except for a join's table ([CL16](bug-CL16-two-spellings-of-a-row.md)). JSON trees were sorted only later ([TA10](bug-TA10-json-trees-as-keys.md)).
- **Test.** `KeySpellingsTest`, `RekeyedStageTest`, `KeyLayoutsTest`, `KeySpellingsIT`, three tests in `ImportedFieldsTest`, and `simulate --job SPELLINGS`.
- **Cost.** One more trip through Kafka for a re-keyed stage, and one encoding of each key for a checked one that has state. Neither was timed. A node of such a job reads the control log once as it starts.
