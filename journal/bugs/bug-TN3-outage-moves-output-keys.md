# TN3. Three 503s moved an output's keys

**Fixed.** Found in an outside test of the codec fixes that followed d85756c7.

- **How it showed.** 8 of 8 tombstones deleted nothing.
- **Cause.** Any failure to list a subject's versions was taken for a refusal.
- **Fix.** Only 400, 403, 404, 405 and 501 are refusals. A plain 404 is among them so that a job behind a gateway without that route still starts.
- **Test.** `HttpSchemaRegistryTest`.
- **Cost.** The output waits while the listing fails in another way. A gateway that refuses three listings between good answers, and later serves them, can still move keys.
