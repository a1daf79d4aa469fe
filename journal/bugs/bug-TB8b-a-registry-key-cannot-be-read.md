# TB8b. State under a key from a schema registry could not be read by the producer's bytes

**Fixed.** Found in an outside test of d566e0a1f, on real processes. 47b3386f1 has it too.

**How it showed.** `/v1/state` answered 400 for the bytes that an Avro producer had written, although the manual says to give those.

**Cause.** The key went through `decode`, which takes only the stored form.

**Fix.** A key in the registry's framing goes through `decodeInput`. The node waits up to 2 s for the registry, and then answers 503.

**Test.** `TypedKeysTest.oneThatNamesItsSchemaInARegistryIsLookedUpInTheStoredForm`.
