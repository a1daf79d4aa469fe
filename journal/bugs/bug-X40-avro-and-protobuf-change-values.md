# X40. `AvroCodec` and `ProtobufCodec` wrote some values as other values

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by the developer who fixed [TK4](bug-TK4-json-without-its-fields.md), by reading the other codecs for the same hole. It was shown with the codecs alone.

- A generic Avro record of another schema had its fields swapped or dropped.
- 3,000,000,000 in an Avro `int` became negative, and 2.5 in a `long` became 2.
- Avro and Protobuf wrote half a surrogate pair as `?`, so two keys became one, as `Codecs.STRING` did in [A17](bug-A17-five-silent-mistakes.md).

## Cause
Avro's writer takes fields by position and any `Number` for a number. Both libraries encode text as Java does.

## Fix
`AvroLosses` walks the value, and the first two fail the call. In state and between stages, half a surrogate pair is a bad record. An output still gets the question mark.
No value that is accepted has other bytes than before. The cost, one more walk of each Avro value, was not measured.

A `double` in an Avro `float` is still rounded, and a `Utf8` or a `ByteString` that the job has built has lost its half pair before the codec sees it.
`Codecs.record` was read too: it refuses other types than records when it is built, and keeps half a pair.

## Test
`BinaryLossesTest`.

## Attacked
Three more losses passed, which is [TA4](bug-TA4-avro-losses-that-passed.md).

A new tester, on real processes, tried Avro's maps, fixed types and numbers, and found [TA4](bug-TA4-avro-losses-that-passed.md).
