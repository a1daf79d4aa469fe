# TK4. `JsonCodec` wrote `{}` for a value whose fields it could not see

**Fixed.** Rank 2, lost data.

## How it showed
Found by a tester of codecs, who had written none of the code.
An output of a sealed interface of records was published as `{}`. State of a class with a package-private field was stored as `{}`, so each total began again at zero. The job was healthy.

## Cause
Jackson was told to write the declared type's properties, whatever the value's class was, and to accept a class with none. Nothing checked that the bytes still held the value.

## Fix
A codec is now told where its bytes go: `Codec.encodeOutput` is for topics that others read, and `encode` for all that the job reads itself.

- `JsonCodec.encode` reads its bytes back, and `JsonLosses` compares the two values field by field. A loss fails the call as a fault of the job, so the range blocks with nothing committed, and an upgrade mends it.
- `encodeOutput` writes the value's own properties if the declared type has none. It refuses a subclass that has more properties than the declared class, since writing them would move a published key to another partition.
- Both refuse an object that has fields, none of which Jackson sees.

No stored key or value has other bytes than before, and `decode` is as it was.

The cost is one `decode` and one comparison for each value that is stored or sent to another stage, in place of one pass of the parser. It was not measured.
A job that has been losing a field without harm, such as a cached hash, blocks until that field is `transient`.

The comparison trusts what the author has chosen: a custom serializer, `@JsonFormat`, `@JsonIgnore` and the like. So it does not notice that Jackson's module for `java.time` reads a zoned time back in UTC.
Where an `Object` is declared, a record may come back as a map. An output with some visible fields is published with just those, as Jackson does anywhere.

## Test
`JsonLossesTest`. Run again on real processes, the results had their fields, and the class with a hidden field blocked its range with nothing committed.

## Attacked
Four losses passed the comparison, which is [TA3](bug-TA3-json-losses-that-passed.md).

A new tester, on real processes, reran the first case, which held. Twelve more shapes of state, tried on the codec alone, led to [TA3](bug-TA3-json-losses-that-passed.md).
