# TN6. Protobuf in a registry gave wrong values in three more ways

**Fixed.** Found in an outside test of the codec fixes that followed d85756c7.

- **How it showed.** `tax_amount` was read as `amount`, CHARGE as REFUND, and one of two fields was dropped.
- **Cause.** Any name that contained the job's excused a renumbering. Constants and oneofs were not compared.
- **Fix.** Only affixes such as `old_` excuse it. A renumbered constant makes the schema wait. A record waits if it sets two fields of the job's oneof that the sender has apart.
- **Test.** `ProtobufInputsTest`.
- **Cost.** One test of a bit set for each field. Not measured.
