# GL4. Two workers could write one key of an output with different bytes

**Fixed.** A job is refused if the JSON key of an output has several getters in no fixed order. Give that type a `@JsonPropertyOrder`.

- **How it showed.** Found by reading. Two processes of 3c65c5910 that had loaded different classes first wrote one key as `{"hour":1,"peak":false,"night":true}` and as `{"hour":1,"night":true,"peak":false}`. A tombstone of one would miss the other's record.
  Appends go wrong too: the bytes choose the partition, so after a move a key's results could be read out of order.
- **Cause.** Java lists methods in no fixed order. `Codec.keyFormat` refuses such a type, and nothing called it for an output. The keys of undeclared maps were suspected too, but it is called for those at their first use.
- **Fix.** `Output` calls it. Sorting the getters would have needed no refusal, but nothing records which order was published, so it could itself move the keys.
- **Test.** `JsonCodecTest.aKeysGettersMustHaveAnOrder`.
- **Cost.** Such a job needs the annotation before it runs on this build. Nothing at run time.
