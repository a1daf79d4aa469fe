# TN7. A key whose unknown fields were dropped had two states

**Fixed.** Found in an outside test of the codec fixes that followed d85756c7.

- **How it showed.** The totals were 10, 20, 10, 20.
- **Cause.** First-stage state lies under the sender's bytes.
- **Fix.** `DROPPED` sets `readsSeveralSchemas`, and `RegistryCodec` passes that on.
- **Test.** `ProtobufInputsTest`.
- **Cost.** Such keys pass an internal topic, so a first stage that has state cannot take `DROPPED`.
