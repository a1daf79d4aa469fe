# UP1. A constant that a proto2 enum lacked was read as the enum's first

**Fixed.** A Protobuf record with a constant that the job's closed enum lacks waits until the job has that constant.

- **How it showed.** Found in an outside test of 3c65c5910. A sender added `VOID`, and the job read each as `CHARGE`. In a map or a list the entry vanished.
- **Cause.** The parser moves such a number to the unknown fields, which the check of types excused.
- **Fix.** `ProtobufInputs` notes a number that an enum lacks, and the codec then asks the parsed message whether it was set aside. That works with every version of `protobuf-java`. The record waits with or without a registry, since it is sound.
  `protobuf-javalite` shows neither descriptors nor unknown fields, and has none of these checks.
- **Test.** `ProtobufInputsTest.aConstantThatAClosedEnumLacksWaitsAndAnOpenEnumKeepsItsNumber`.
- **Cost.** One lookup for each enum in a record. A job that only passes such a message on waits too, since a codec cannot see which fields are used.
