# FY8. The check of a key's unread fields blocked two kinds of sound job

**Fixed.** Found in an outside test of 0b9c8f581, as FY7 and FY8. Both were regressions of the fix of [PB1a](bug-PB1a-keys-with-an-unread-field-merge.md), and no release has them.

| how it showed | cause | test |
| --- | --- | --- |
| A new job whose keys had Kafka Connect's envelope blocked at its first record. | The envelope's `schema` counted as a field of the key. Beside a `payload` it no longer does. | `UnreadKeyFieldsTest.theSchemaInKafkaConnectsEnvelopeIsNoFieldOfAKey` |
| A job of 47b3386f1 blocked after an export and an import, though it had merged such keys all along. | The import gave the exported code the checks of the importing code. It now keeps the exported code's. | `ImportedKeyChecksTest` |
