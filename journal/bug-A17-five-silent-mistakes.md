# A17. Five smaller ways to a wrong result with no error

**Open.** Rank 2, wrong answer. Branches of a flow share one mutable record, a JSON key with a `Set` can split in two, `JsonCodec` accepts a quoted `"NaN"`, and a shortened time to live in event time keeps a key's old end. Use immutable records and a `SortedSet`, check for NaN in the record's constructor, and give the state a new name to shorten its life at once.

## How it showed
All five were shown in the test kit, or with a codec alone.

## Cause
1. `Branches` gives every branch the same object.
2. `Codecs.STRING` wrote half a surrogate pair as `?`, so two keys became one.
3. `JsonCodec` writes a set in the order of its iterator.
4. `JsonCodec` read `1e999` as infinity, 200 into a `byte` as -56, and `"NaN"` as NaN.
5. A write kept the later of the old end and the new, so that an event which is out of order shortens no life.

## Fix
These are fixed:
- **2.** `Codecs.STRING` throws `BadRecordException` for such a string. That costs a look at the bytes of each string. A job that cuts strings in the middle of a pair now gets dead letters, or blocks, where it wrote `?`.
- **4, in part.** A number that is too large for its type is a bad record. That costs a wrapper around the parser.
- **5, in processing time.** A write sets the end anew. What has expired may still be deleted only at its old end.

These are not, and no code was tried:
- **1.** After a `map` the values have no codec, so nothing can copy them. The guide now has the rule.
- **3.** Sorting would change the bytes of stored keys, and orphan their state. It needs a new format that old state does not take.
- **4, for `"NaN"` and `"Infinity"`.** That is how the codec itself writes those values, and it cannot tell state from input. To refuse them would block a sound job whose stored minimum begins at infinity.
- **5, in event time.** A cell holds its end, but not the time of its write. An end from a longer lifetime looks just like one from a later event.

## Test
`SilentMistakesTest` has four tests for what is open, which are expected to fail. Its `aKeyWithHalfASurrogatePairIsNotCountedWithAnother` and `aShortenedTimeToLiveHoldsForWhatIsWrittenAgain`,
and `FittingNumbersTest`, fail without the fixes.
