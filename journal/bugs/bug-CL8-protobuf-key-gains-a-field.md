# CL8. A Protobuf key with an unknown field was another key

**Fixed.** Found in an outside test of d85756c7.

- **How it showed.** A join went on with the old row.
- **Cause.** Unknown fields were written out again.
- **Fix.** Such a key waits until the job has chosen with `withUnknownKeyFields`. The same bytes may mean one key or two, so neither can be the default.
- **Test.** `ProtobufInputsTest`.
- **Cost.** A job that has such keys must choose. Each key's fields are walked once more.
