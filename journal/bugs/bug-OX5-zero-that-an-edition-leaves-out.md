# OX5. A zero that a Protobuf edition leaves out was read as the job's default

**Fixed.** Such a record waits, as it does with proto3.

- **How it showed.** Found in an outside test of 304bd8cc0. A sender with `features.field_presence = IMPLICIT` set a 0, and the job read its own default of 5.
- **Cause.** `ProtoText` read no edition, so the sender was taken for proto2.
- **Fix.** `ProtoPresence` reads that feature from the file and from the field.
- **Not changed.** The tester also reported two proto2 senders that had not set a field, and whose schemas spelt out no default. No value was sent there, and the job sees that the field is unset. To wait would stop every job that gives an optional field a default of its own. The manual now states the rule.
- **Test.** `ProtobufInputsTest.aZeroThatAnEditionLeavesOutIsNotReadAsTheJobsDefault`.
- **Cost.** None for a record, and no request.
