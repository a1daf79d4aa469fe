# TN1. Avro items that lacked a defaulted field were dead letters

**Fixed.** Found in an outside test of the codec fixes that followed d85756c7.

- **How it showed.** A sound order of two lines was rejected, also by d85756c7.
- **Cause.** Avro 1.12.2 holds an array's count against the bytes left by the reader's item schema.
- **Fix.** Another schema is read through a decoder that does not know its length, after `AvroBounds` has checked the counts. `AvroDefaults` charges the defaults to the heap budget.
- **Test.** `AvroInputsTest`.
- **Cost.** That decoder is unbuffered. Not measured.
