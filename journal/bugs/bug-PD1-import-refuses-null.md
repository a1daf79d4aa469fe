# PD1. The export of a `joinAsOf` that allows lateness could not be imported

**Fixed.** An import takes the `null` by which an export shows that a join had no row.

- **How it showed.** Found in an outside test of 3c65c5910. The import of an unedited export stopped with `it has no "value"`.
- **Cause.** `ExactJson` took a JSON null for a missing field.
- **Fix.** Only an absent field is missing. A null goes to the codec like any other value, with or without `value_bytes`. The first attempt demanded those, but an export leaves them out where it can rebuild the value.
- **Test.** `ImportedFieldsTest.aJoinsNoteThatThereWasNoRowComesBack`.
- **Cost.** None.
