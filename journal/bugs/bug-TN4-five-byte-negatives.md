# TN4. A negative int32 in five bytes was a dead letter

**Fixed.** Found in an outside test of the codec fixes that followed d85756c7.

- **How it showed.** -5 was rejected, where d85756c7 read it.
- **Cause.** With no schema, CL3's check took it for 4294967291.
- **Fix.** It could be either, so the record waits and names `withFiveByteNegatives()`. To read it by default would bring CL3 back for every `int64` from 2^31 to 2^32.
- **Test.** `ProtobufInputsTest`.
- **Cost.** A job with such a sender needs that call.
