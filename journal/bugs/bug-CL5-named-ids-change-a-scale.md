# CL5. Named Avro schemas were not checked for units

**Fixed.** Found in an outside test of d85756c7.

- **How it showed.** 12.5 was read as 1250.
- **Cause.** Only the registry's path compared units.
- **Fix.** Every input goes through `AvroCodec.readerOf`. The job still builds, and only records of that schema wait.
- **Test.** `AvroInputsTest`.
- **Cost.** Work once for each schema.
