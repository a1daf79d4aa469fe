# A17. Five smaller ways to a wrong result with no error

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested what a job's author relies on.
All five were shown in the test kit, or with a codec alone.

## Cause
1. `Branches` gives every branch the same object.
2. `Codecs.STRING` wrote half a surrogate pair as `?`, so two keys became one.
3. `JsonCodec` writes a set in the order of its iterator.
4. `JsonCodec` read `1e999` as infinity, 200 into a `byte` as -56, and `"NaN"` as NaN.
5. A write kept the later of the old end and the new, so that an event which is out of order shortens no life.

## Fix
- **1.** After a `map` the values have no codec, so nothing can copy them. `Branches` takes a `Fingerprint` of the value instead, and the call fails before a branch gets a value that another has changed. That blocks the range
  until the job is mended, even with `OnFailure.DEAD_LETTER`. It costs a walk over the value for each branch. It does not see a change beyond a value's first 4,096 parts, or one that a class's own `hashCode` ignores,
  and it takes a field that caches something for a change, unless that is `transient` or its class has a `hashCode`.
- **2.** `Codecs.STRING` throws `BadRecordException` for such a string. That costs a look at the bytes of each string. A job that cuts strings in the middle of a pair now gets dead letters, or blocks, where it wrote `?`.
- **3.** `JsonCodec` writes a set in the order of its elements' JSON, unless it is declared as a `SortedSet`, an `EnumSet` or a `LinkedHashSet`. That costs writing each element twice. Stored keys would be orphaned, so such a codec has another
  `keyFormat()`, and code that meets keys of an earlier release is refused until it says `withUnsortedSets()`. A set in a field of the type `Object` is not found.
- **4.** A number that is too large for its type is a bad record. That costs a wrapper around the parser. So is a quoted `"NaN"` or `"Infinity"` in an input, which the engine now reads with `Codec.decodeInput`.
  State may still hold those values, since a sound job's minimum can begin at infinity. A mapper with `ALLOW_NON_NUMERIC_NUMBERS` takes them in inputs too.
- **5, in processing time.** A write sets the end anew. What has expired may still be deleted only at its old end.
- **5, in event time.** An end from a longer lifetime looked just like one from a later event. A cell now also has the lifetime that its end was counted with, so a write can count from the later of the two times of writing.
  That shares the eight bytes of a map entry's place in its queue, which keeps 17 bits, so sizes and format names are as before. An earlier build reads such a cell, but its sweep leaves an expired entry of a map undeleted.
  A cell that an earlier release or an import wrote has no lifetime. It keeps its end until a write passes that, since nothing says when it was written.

## Test
`SilentMistakesTest.aShortenedTimeToLiveInEventTimeHoldsForWhatIsWrittenAgain`, `aChangedTimeToLiveInEventTimeCountsFromTheLatestWrite`, `noBranchGetsARecordThatAnotherHasChanged`, `aKeyWithHalfASurrogatePairIsNotCountedWithAnother`, `equalSetsAreOneKeyInJson`,
`aQuotedNanInAnInputIsABadRecord` and `aShortenedTimeToLiveHoldsForWhatIsWrittenAgain`, and `FittingNumbersTest`, fail without the fixes.

## Attacked
The fixes of 1 and 3 broke sound jobs: see [J1](bug-J1-sorted-sets-broke-sound-types.md) and [J2](bug-J2-fingerprint-needs-a-hash.md).
Encoding and printing a decoded Avro record, Protobuf message or Jackson tree changed no fingerprint. A class of the job's own that fills a cache in a plain field is still taken for changed, and the error now says to make that field `transient`.
In a stage with `OnFailure.DEAD_LETTER`, that error made dead letters of sound records. It is now a `SharedRecordError`, which blocks the range in any stage, also if it is wrapped
(`aRecordThatABranchHasChangedIsNoDeadLetter` fails without that). A function of the job's that catches `Throwable` around its own output, and drops it, still hides it.

Code that sorts the sets of a map's stored keys is refused. But the refusal said to use a new name, which would have given up the state. It now names `withUnsortedSets()`
(`codeThatWouldNotFindUnsortedKeysIsRefusedAndToldWhatToAdd`). Sets in values and outputs are sorted with no refusal.

The longest lifetime that `Ttl` allows fits its 45 bits, in a value and in a map (`theLongestTimeToLiveIsStoredWhole`).
With the rule for that refusal taken out, its test failed. But an ordinary `catch`, or a wrapper with a long message, hid it: see [Z11](bug-Z11-function-hides-a-changed-record.md).
