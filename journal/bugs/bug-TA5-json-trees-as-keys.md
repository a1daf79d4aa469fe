# TA5. A JSON tree as a key has one state for each order of its fields

**Open.** A JSON key that is or holds a `JsonNode` or a `LinkedHashSet` has one state for each order of its fields or elements. Records, `Map`, `Set` and `Object` are right.

Found in an outside test of the fix of [CL13](bug-CL13-spellings-of-a-key.md). 9d552cb60 has it too.

**How it shows.** With `JsonCodec.of(JsonNode.class)`, the keys `{"site":1,"unit":2}` and `{"unit":2,"site":1}` count 1, 1, 2, 2. A checked stage does not block at either.

**Cause.** `JsonCodec.forKeys` writes these types in the order of insertion, and re-keying, the check and every `keyBy` trust that equal keys get equal bytes.

**What a fix needs.** Neither of these was built:

| option | what stands against it |
| --- | --- |
| Sort only the keys of a re-keyed stage | Its timers would emit sorted keys and its events unsorted ones, or both would miss the unsorted keys of a `keyBy` at a join. Both are right today with one sender. |
| Sort them in every key, under a new key format | A job that has stored such keys would be refused at its next upgrade until its code asks for the old order, as with `withUnsortedSets()`. |

The second is right for new jobs. To spare the old ones, a job would have to choose each internal topic's key codec by its recorded format.

**Test.** `KeySpellingsTest.soDoesOneThatIsReadAsATree` is expected to fail.
