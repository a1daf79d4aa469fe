# TN8. A gateway's 404 for an unused import stopped the job

**Fixed.** Found in an outside test of the codec fixes that followed d85756c7.

- **How it showed.** The range waited with `schema-pending`.
- **Cause.** CL3's fix did without an import only after a 403 or the registry's own 404.
- **Fix.** Any refusal, as [TN3](bug-TN3-outage-moves-output-keys.md) defines it, counts.
- **Test.** `HttpSchemaRegistryTest`.
- **Cost.** The types of a refused import are taken to be the job's.
