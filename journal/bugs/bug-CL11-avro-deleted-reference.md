# CL11. A soft-deleted reference made a record wait for ever

**Fixed.** Found in an outside test of d85756c7.

- **How it showed.** `schema-pending` showed a 404.
- **Cause.** References were asked for without `deleted=true`.
- **Fix.** They are asked for with it. One that is gone for good gives `unknown-schema`.
- **Test.** `HttpSchemaRegistryTest`.
- **Cost.** None.
