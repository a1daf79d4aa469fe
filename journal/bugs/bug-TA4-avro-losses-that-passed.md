# TA4. Three losses passed `AvroCodec`'s check

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of earlier fixes, who had written none of the code.
A map with `"day"` both as a `String` and as a `Utf8` lost one of the two sums. A `long` in a `float` was rounded, and a `fixed` that was too long was cut.

## Cause
The walk of [X40](bug-X40-avro-and-protobuf-change-values.md) did not look for them.

## Fix
Each now fails the call. A fraction in a `float` is still rounded, as its schema asks.

## Test
`BinaryLossesTest.avroMergesNoKeysRoundsNoWholeNumberAndCutsNoBytes`. Run again on real processes, the first such call blocked its range.

## Attacked
A new tester, on real processes, reran the first case, which held.
