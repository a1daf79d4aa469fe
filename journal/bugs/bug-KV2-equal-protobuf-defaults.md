# KV2. A proto2 input waited although its defaults were equal

**Fixed.** Protobuf defaults are compared as values of the field's type, so a sender with the job's own `.proto` is read.

- **How it showed.** Found in an outside test of recent fixes. 7 of 20 defaults blocked their input.
- **Cause.** UP2's fix compared decimal texts, overflowed on a `uint64`, unescaped a string twice, and did not join adjacent literals.
- **Fix.** `ProtoText` spells strings as `protoc` does, and `ProtoDefaults` compares values.
- **Test.** `ProtobufInputsTest.defaultsAreComparedAsValuesOfTheirType`.
- **Cost.** None.
