# TN2. Garbage stopped a serde whose package was named grpc

**Fixed.** Found in an outside test of the codec fixes that followed d85756c7.

- **How it showed.** The range waited with `schema-pending`.
- **Cause.** CL10's fix took any package with such a word for network code.
- **Fix.** Only the packages of known libraries count, shaded or not.
- **Test.** `SerdeCodecTest`.
- **Cost.** A plain `IOException` from an HTTP client that is not listed makes a bad record, as in d85756c7.
