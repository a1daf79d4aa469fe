# Exact inputs, and one identity for a key

A schema that a registry calls compatible can still change a value or a key's bytes. The options that lost were weighed, not built, unless the table says so.

| question | chosen | others |
| --- | --- | --- |
| A Protobuf field of another type | Check each value, and wait at one that would change | Refusing the schema stops jobs whose values all fit |
| Parsing a `.proto` text | A small reader of messages and fields | Square's Wire would put Kotlin's runtime into each job |
| A named Avro schema in another unit | Its records wait | Refusing to build stops a job that never meets one |
| A key of several named ids | An internal topic, as for a registry | Rewriting the id in place fails, since the id also chooses the partition |
| An output key's id | The exact schema's, or else the newest equal version's | The oldest equal version would move the keys of a job that writes a later one. Always registering the key alone takes remarks and titles from its readers |
| A registry that shows no versions | Register the key alone, after three failed listings between answered lookups | The first build waited for the listing, which stopped jobs that worked |

One wrong guess: the check of a Protobuf key was first put only in `forKeys()`, which a registry's shared readers do not go through.
