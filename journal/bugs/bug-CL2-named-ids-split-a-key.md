# CL2. With named ids, a key's state started afresh under a second id

**Fixed.** Found in an outside test of d85756c7.

- **How it showed.** Totals were 10, 20, 10, 20.
- **Cause.** Only a registry's codec was known to read one key in several forms.
- **Fix.** `Codec.readsSeveralSchemas` says so for named ids and fingerprints too. A codec of one id keeps its stages, and `OneSchemaKeys` keeps those of a job that already names several. State under one id cannot be carried to a second by an upgrade. Serdes are left to [CL13](bug-CL13-spellings-of-a-key.md).
- **Test.** `KeySpellingsTest`.
- **Cost.** An internal topic for such jobs.
