# TB7b. Kafka Connect's envelope blocked a key whose class has a builder

**Fixed.** Found in an outside test of d566e0a1f, on real processes. No release has it.

**Cause.** The check for unread fields asked whether the object being filled has a `payload`. That object was the builder, which has no getters.

**Fix.** It asks the class that is built. A `schema` that is no object is now a field like any other.

**Test.** `UnreadKeyFieldsTest.theSchemaInKafkaConnectsEnvelopeIsNoFieldOfAKey`.
