# TB1a. The check of a serde's order guessed, and erred both ways

**Fixed.** Found in an outside test of d566e0a1f, as three holes in the fix of [CT4a](bug-CT4a-a-rescale-splits-a-serdes-keys.md). No release has the check.

## How it showed
- A label had a field's name, beside one with a long value. A serializer that did not sort passed, and up to 60 of 60 keys counted from 1 after a drain.
- With the same kind of key, a serializer that did sort was stopped.
- A `HashSet` of enums that were written under other names passed, and 33 of 60 keys began again.

## Cause
`UnstableOrders` looked for the elements' words in the key's bytes, and judged by how close together they lay.

## Fix
It now tries the serializer. It builds two equal keys that have two elements in that place, checks that they iterate in opposite orders, and compares their bytes. The verdict is kept for that place in the key's type.

The first fix had rejected this, because a record's constructor shuffles the copy again. But `Map.copyOf` keeps the order of two elements whose hashes collide, and such a pair can be made from any string or integer.

| option | verdict |
| --- | --- |
| Match the words within one JSON object | It knows one format, and still guesses. |
| Find the first element by comparing with keys of one element | A length or a checksum in front misleads it, in silence. |
| Two equal keys | Chosen. |

## What it costs
If no such pair can be built, the key waits though its serializer may sort. That takes a constructor which copies a collection of other elements, such as a few enums, or which refuses the pair. A `TreeMap` or an `EnumMap` then gives the same bytes, and passes.
A key with a serializer that does not sort now always waits, where it passed if its JVM happened to give the sorted order. The serde and the key's constructors see a few made-up keys, once.

## Test
`SerdeKeysTest`.
