# OX6. Bare Protobuf dropped one of two fields that the job has in a `oneof`

**Fixed.** The record waits until the job has taken the fields out of the `oneof`, or has said that the last counts.

- **How it showed.** Found in an outside test of 304bd8cc0. A payment of 90 by card and 10 by voucher was read as 10.
- **Cause.** Only a sender's schema was asked whether both can be set, as in [GL7](bug-GL7-list-read-as-its-last-element.md).
- **Fix.** With no schema, any two fields of a `oneof` may come together. Two messages that are joined end to end can have the same bytes, so `withMergedMessages()` lets them pass.
- **Test.** `ProtobufInputsTest.withNoSchemaTheyWaitUntilTheJobHasSaidThatTheLastCounts`.
- **Cost.** One test of a bit set for each field of a `oneof`, and no request.
