# TN3. Three 503s moved an output's keys

**Fixed.** Found in an outside test of the codec fixes that followed d85756c7.

- **How it showed.** 8 of 8 tombstones deleted nothing.
- **Cause.** Any failure to list a subject's versions was taken for a refusal.
- **Fix.** Only 400, 403, 404, 405, 501 and a closed connection are refusals, and only five times in a row, a second apart, between good answers. A first try waited after a closed connection too. That stopped a job whose registry lacks the route, which d85756c7 runs.
- **Test.** `HttpSchemaRegistryTest`.
- **Cost.** The output waits while the listing fails in another way, and five seconds before it first registers a key where listings are refused. Since [CL14](bug-CL14-key-id-registered-by-others.md), a job that has published a key needs no listing.
