# AC1. One input exhausted each worker's heap

**Fixed.** Found in an outside test of d85756c7.

- **How it showed.** A record of 18 MiB ended a worker and its spare.
- **Cause.** A byte could stand for a whole object.
- **Fix.** `HeapBudget` estimates an input's heap in Avro, Protobuf and JSON, and over 256 MiB makes a bad record. State is not limited.
- **Test.** `ProtobufInputsTest`, `MisplacedFieldsTest`.
- **Cost.** A subtraction for each value. A larger record is rejected even on a large heap, also between stages.
