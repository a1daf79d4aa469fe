# A codec for any record

## The problem
A job's author had to choose between JSON, which is large, and a codec written by hand, whose old formats must be read for ever. We wanted
one that is close to the hand-written in size, and lets a record gain and lose fields with no numbers or annotations.

## How the bytes name a field
Sizes are for a slot of two longs, which takes 10 bytes by hand. Only the last row was built; the others are worked out.

| | bytes | why not |
| --- | --- | --- |
| by position | 10 | reordering two longs misreads them silently |
| a fingerprint of the schema, and then by position | 14 | the reader needs every old schema, and a codec has nowhere to keep them |
| the name in full | 21 | grows with the names |
| 20 bits of the name's hash, and the kind | 17 | a byte more for each field, and collisions still need handling |
| **12 bits of the hash, and 4 for the kind** | 15 | |

Twelve bits collide often: one record of 20 fields in 22 has a pair. Such a pair is written with its names, so any record works. A collision
*between versions* cannot be seen in the bytes. So the codec's `format()` lists every name and type, and the upgrade check compares it with that of every
version that has written the state. It asks for another name. State that is not declared has no such check, as with any codec.

Our first version left out zeros and nulls, as Protobuf does. But then a `long` that held 0 and had become a `Long` read as null, with no error. Every field is now written.

## What it costs
Thread CPU time with a worker's compiler options, the best of seven rounds on a very busy machine. The meter is a record of the bundled job's ten numbers.

| | bytes | encode, ns | decode, ns |
| --- | --- | --- | --- |
| slot, by hand | 9.9 | 40 | 31 |
| slot, `Codecs.record` | 15.0 | 56 | 89 |
| meter, by hand | 31 | 94 | 63 |
| meter, `Codecs.record` | 53 | 137 | 257 |

Accessors and the constructor are reached through method handles, and primitives are not boxed. Generating a class for each record would be
faster, but the API is for Java 17 with no dependencies. A hand-written codec still pays for a map of billions of tiny entries.
