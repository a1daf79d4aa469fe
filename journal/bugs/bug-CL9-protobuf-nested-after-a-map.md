# CL9. A nested message behind a map was taken for its neighbour

**Fixed.** Found in an outside test of d85756c7.

- **How it showed.** A charge of 900 was read as a refund.
- **Cause.** Indexes were counted from the text. By their sources, Confluent's Python client counts a map's entry, and its Java client does not if it normalizes or works from a text. Neither was run.
- **Fix.** Both counts are made. A record is read if only one names a message or they agree, and otherwise waits until the job names the indexes.
- **Test.** `ProtobufInputsTest`.
- **Cost.** A sender that counts from the text now waits too, where its indexes are ambiguous.
