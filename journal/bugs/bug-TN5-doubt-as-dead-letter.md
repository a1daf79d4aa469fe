# TN5. A JSON record in doubt was a dead letter

**Fixed.** Found in an outside test of the codec fixes that followed d85756c7.

- **How it showed.** With `OnFailure.DEAD_LETTER`, a sound record with a `previous` object was rejected.
- **Cause.** KN11's doubt was thrown as a failure of the function.
- **Fix.** It is an `UnknownSchemaException`, which waits under every `OnFailure`.
- **Test.** `MisplacedFieldsTest`.
- **Cost.** The type still needs `@JsonIgnoreProperties`. For bare JSON, `status` shows a schema id that means nothing.
