# CL10. A serde's closed connection made dead letters

**Fixed.** Found in an outside test of d85756c7.

- **How it showed.** 20 of 20 sound records were rejected.
- **Cause.** A plain `IOException` was not taken for an outage.
- **Fix.** It is one if network code threw it, and so is a timeout. A pending schema also passes through the decoding of state and of panes.
- **Test.** `SerdeCodecTest`.
- **Cost.** None.
