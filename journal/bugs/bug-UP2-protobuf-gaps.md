# UP2. Protobuf in a registry gave wrong values in three more ways

**Fixed.** A record waits if the job would misread a negative `int32` in five bytes, a field or constant that was respelt and renumbered, or a default that differs from the sender's.

- **How it showed.** Found in an outside test of 3c65c5910. -5 was read as 4294967291, a net value of 100 as the tax of 19, and an unset 12 as 1.
- **Cause.** A declared `int32` was not sign-extended, names were compared letter for letter, and defaults not at all. Of Google's own types only the wrappers were known.
- **Fix.** Names are compared without case, underscores or an enum's prefix. `ProtoDefaults` compares defaults, the zero that proto3 leaves out included, and only a record that leaves the field out waits.
- **Test.** `ProtobufInputsTest`: four more rows of `aValueThatWouldChangeWaits`, `aRenumberedConstantWaits` and `aZeroThatProto3LeavesOutIsNotReadAsTheJobsDefault`.
- **Cost.** One pass over a message's fields for each message read. No requests.
