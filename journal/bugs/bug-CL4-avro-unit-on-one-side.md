# CL4. Avro read text as a decimal's bytes

**Fixed.** Found in an outside test of d85756c7.

- **How it showed.** 12.50 was read as 2112952865.76. A field that its sender had renamed was read as its default.
- **Cause.** Units were compared only where both sides had the same property, and Avro ignores a writer's aliases.
- **Fix.** `AvroUnits` works out one unit for each side. `AvroRenames` heeds the sender's aliases.
- **Test.** `AvroInputsTest`.
- **Cost.** Work once for each schema.
