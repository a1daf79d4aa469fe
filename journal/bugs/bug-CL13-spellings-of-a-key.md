# CL13. Two spellings of a key have two states in a job's first stage

**Open.** A first stage finds state by the sender's bytes, so a JSON key whose fields come in another order, or a serde's key under a new schema id, starts afresh. Use `keyBy` for such keys.

Found in an outside test of d85756c7. `KeySpellingsTest` shows it. The spellings also lie in different partitions, so only an internal topic can bring them together.
`readsSeveralSchemas` would add one, but would move the state of every running job with such keys. A fix needs a job to record how it was laid out when it was created. That has not been tried.
