# CL3. Protobuf values were cut to the job's types

**Fixed.** Found in an outside test of d85756c7.

- **How it showed.** 5000000000 was read as 705032704.
- **Cause.** The parser goes by wire types, and only the message's name was compared.
- **Fix.** `ProtobufResolution` pairs the fields, and `ProtobufInputs` checks each value. With no schema, only a number that does not fit can be seen, and with the lite runtime nothing.
- **Test.** `ProtobufInputsTest`.
- **Cost.** One more pass over each Protobuf input, not measured, and a request for each import of a new id.
