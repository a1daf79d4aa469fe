# KN11. A JSON field in an envelope of an unknown name was read as null

**Fixed.** Found in an outside test of d85756c7.

- **How it showed.** The units in `usage` were null.
- **Cause.** An object with fewer of the type's fields than its parent was taken for a thing of its own.
- **Fix.** The record waits ([TN5](bug-TN5-doubt-as-dead-letter.md)), and `status` asks the author to declare or ignore that object. It is no bad record, since `usage` and `previous` look alike and the second is sound. Common names such as `id`, and an object that an id beside it refers to, are still taken as unrelated.
- **Test.** `MisplacedFieldsTest`.
- **Cost.** A job with such sound inputs needs `@JsonIgnoreProperties`.
