# TA10. A JSON tree as a key had one state for each order of its fields

**Fixed.** A job that begins at feature level 3 writes equal keys in equal bytes. An older job keeps its bytes until it is exported and imported.

- **How it showed.** Found in an outside test of the fix of [CL13](bug-CL13-spellings-of-a-key.md), and 9d552cb60 has it too. With `JsonCodec.of(JsonNode.class)`, the keys `{"site":1,"unit":2}` and `{"unit":2,"site":1}` counted 1, 1, 2, 2.
- **Cause.** `JsonCodec.forKeys` wrote a tree and a `LinkedHashSet` in the order of insertion. Re-keying, the check, maps, broadcast tables and every `keyBy` trust that equal keys get equal bytes.
- **The same kind.** A set behind an `Object`, a `Collection` or an unlisted subclass, the maps of a mapper that does not sort them, a tree's decimals at two scales, and equal URIs.
  A key with a `LinkedHashMap` out of order failed its call instead, even in a stage's front.
- **Fix.** See [the decision](../decisions/spellings-of-a-key.md#keys-that-the-codec-itself-spells-in-two-ways), and [the manual](../../docs/codecs.md#keys).
- **Limits.** The codec cannot see into a class's own `equals` or serializer. A type id that names a collection's class is written as it is.
  No upgrade notices that the codec of an output, or of a map that is not declared, has begun or ceased to sort.
- **Test.** `JsonCanonicalKeysTest`, `KeySpellingsTest`, `CanonicalKeysTest` with five planted bugs, `ImportedFieldsTest.anExportsTreesAreSortedOnlyIfItsFirstLineSaysSo`, and `KeySpellingsIT`.
- **Cost.** A tree is copied each time that it is written as a key, a broadcast row's JSON key is encoded twice, and a read by a JSON key makes one more trip to its node's loop. None was timed.
