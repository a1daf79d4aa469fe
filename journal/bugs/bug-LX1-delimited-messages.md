# LX1. Nothing was checked inside a Protobuf message that is written as a group

**Fixed.** Such a message is checked like any other.

- **How it showed.** Found in an outside test of the fix of [OX5](bug-OX5-zero-that-an-edition-leaves-out.md); d85756c7 has it too. With `features.message_encoding = DELIMITED`, 5000000000 was read as 705032704.
- **Cause.** The sender's schema says "message" and the bytes have a group, so `ProtobufInputs` took the field for an unknown one. The job's parser read it.
- **Fix.** The bytes decide which of the two forms a declared message has.
- **Test.** `ProtobufInputsTest.aMessageThatAnEditionWritesAsAGroupIsCheckedToo`.
- **Cost.** One comparison for each field, and no request.
