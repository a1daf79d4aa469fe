# PB9a. A subject's alias blocked its records

**Fixed.** Found in an outside test of 47b3386f1, with a stand-in for Confluent's registry.

- **How it showed.** `in-value` was an alias of `:.linked:orders-value`. The registry returned the schema, and the job said that it had no such id.
- **Cause.** An answer counted only if it was of the subject that was asked for.
- **Fix.** `IdSearch` also takes one of the subject that the registry names for that subject's latest version.
- **Test.** `RegistryContextsTest.anAliasIsFollowed`.
