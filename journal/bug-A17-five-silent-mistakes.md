# A17. Five smaller ways to a wrong result with no error

**Open.** Rank 2, wrong answer. After an upgrade shortens a time to live in event time, a key that is written again keeps its old end until a later write passes it. Give the state a new name to shorten its life at once.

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
- **1.** After a `map` the values have no codec, so nothing can copy them. `Branches` takes a `Fingerprint` of the value instead, and the call fails before a branch gets a value that another has changed. Like any failure, that blocks the range
  until the job is mended, or makes a dead letter if the stage says so. It costs a walk over the value for each branch. It does not see a change beyond a value's first 4,096 parts, or one that a class's own `hashCode` ignores,
  and it takes a field that caches something for a change, unless that is `transient` or its class has a `hashCode`.
- **2.** `Codecs.STRING` throws `BadRecordException` for such a string. That costs a look at the bytes of each string. A job that cuts strings in the middle of a pair now gets dead letters, or blocks, where it wrote `?`.
- **3.** `JsonCodec` writes a set in the order of its elements' JSON, unless it is declared as a `SortedSet`, an `EnumSet` or a `LinkedHashSet`. That costs writing each element twice. Stored keys would be orphaned, so such a codec has another
  `keyFormat()`, and code that meets keys of an earlier release is refused until it says `withUnsortedSets()`. A set in a field of the type `Object` is not found.
- **4.** A number that is too large for its type is a bad record. That costs a wrapper around the parser. So is a quoted `"NaN"` or `"Infinity"` in an input, which the engine now reads with `Codec.decodeInput`.
  State may still hold those values, since a sound job's minimum can begin at infinity. A mapper with `ALLOW_NON_NUMERIC_NUMBERS` takes them in inputs too.
- **5, in processing time.** A write sets the end anew. What has expired may still be deleted only at its old end.

This is not:
- **5, in event time.** A cell holds its end, but not the time of its write. An end from a longer lifetime looks just like one from a later event. The watermark bounds the time of earlier writes only in a first stage,
  and not after its partitions have changed, so a limit by the watermark could end a life too soon, which is worse. The direction is a cell that also has its lifetime, under a new format.

## Test
`SilentMistakesTest.aShortenedTimeToLiveInEventTimeHoldsForWhatIsWrittenAgain` is expected to fail. Its `noBranchGetsARecordThatAnotherHasChanged`, `aKeyWithHalfASurrogatePairIsNotCountedWithAnother`, `equalSetsAreOneKeyInJson`,
`aQuotedNanInAnInputIsABadRecord` and `aShortenedTimeToLiveHoldsForWhatIsWrittenAgain`, and `FittingNumbersTest`, fail without the fixes.
