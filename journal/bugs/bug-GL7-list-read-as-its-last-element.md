# GL7. Bare Protobuf read a sender's list as its last element

**Fixed.** Without a registry, a Protobuf record waits if a field that the job has as single comes twice in a row.

- **How it showed.** Found in an outside test of 3c65c5910. A sender had made a string repeated, and the job saw only its last value.
- **Cause.** Only a sender's schema was asked whether a field is a list, and bare bytes have none.
- **Fix.** Two messages that are joined end to end can have the same bytes, and there the last value is right. So the record waits until the field is repeated or the codec has `withMergedMessages()`.
  Encoders write a list in one run, so a field that comes again behind another is read as before.
- **Test.** `ProtobufInputsTest.withNoSchemaAFieldThatComesTwiceInARowWaitsUntilTheJobHasSaidThatTheLastCounts`.
- **Cost.** One comparison for each field. A job whose senders join messages may need that call.
