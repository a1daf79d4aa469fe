# TK5. Three inputs got past `JsonCodec`'s rules for bad records

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of codecs, who had written none of the code.

- With `@JsonTypeInfo`, `"NaN"` and `1e999` were accepted if the type's id came after them, and spoiled a key's sum for good.
- A primitive that was missing from a plain class counted as 0.
- One record with a field under both its name and its alias blocked its range, although the stage had dead letters.

## Cause
Numbers were checked by the parser, but Jackson replays the fields before a type's id from a buffer of its own. It notices a missing primitive only if a constructor takes it.
It reports a field that comes after the constructor has been called as a fault of the type.

## Fix
`JsonInputs` checks each number where it is built. `JsonObjects` holds an object's names against its class: a missing primitive and a field under two of its names are bad records.
An input with a field that the class hides from Jackson, which was read as zero, is a failure of the job.

These rules are for inputs only, so stored state that lacks a primitive of a plain class is still read. A job that relied on the default of such a field in an input now gets dead letters,
until the field is boxed or has `@JsonSetter(nulls = Nulls.SKIP)`. The cost in speed, a look at each name of a plain class, was not measured.

## Test
`JsonInputsTest`. Run again on real processes, each of the three became a dead letter, and the sound records behind them were counted.

## Attacked
It refused two kinds of sound record, which is [TA2](bug-TA2-sound-json-inputs-refused.md).

A new tester, on real processes, reran the first cases, which held. About 40 more inputs, tried on the codec alone, led to [TA2](bug-TA2-sound-json-inputs-refused.md). A class with `@JsonMerge`, or one that is shaped as an array, still reads a missing primitive as 0.
