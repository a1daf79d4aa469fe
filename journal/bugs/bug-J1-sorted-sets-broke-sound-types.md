# J1. Sorting sets in JSON broke sound types

**Fixed.** Rank 3, outage.

## How it showed
Found by a reviewer who attacked the fix of [A17](bug-A17-five-silent-mistakes.md).
This came with the fix of [A17](bug-A17-five-silent-mistakes.md), and was in no release. A field that was declared as a `Set` and held an `EnumSet` could not be written. Sets that were nested 22 deep took 28 s to write.
A set with `@JsonDeserialize(as = LinkedHashSet.class)` came back from state in another order.

## Cause
`JsonSets` gave a sorted copy to whichever serializer Jackson had chosen, and that of an `EnumSet` takes nothing else. It wrote each element once to sort it and once for good, which doubles at every level. It looked only at a field's declared type.

## Fix
An `EnumSet` in such a field is written as any other set is, and a set with a serializer of the job's own is left to that. An element's JSON is kept while its value is written. A field that is read back as a `LinkedHashSet` is not sorted.
It does not cover a mapper that is told to read every `Set` as a `LinkedHashSet`. Such a codec needs `withUnsortedSets()`.

## Test
`SilentMistakesTest.anEnumSetIsWrittenAsAnyOtherSetIs`, `setsWithinSetsDoNotDoubleTheWorkAtEachLevel` and `aSetThatIsReadBackInOrderKeepsThatOrder` fail without the fix.

## Attacked
With the fix taken out, all three tests failed. Two more sound types could not be written: see [Z12](bug-Z12-sets-that-only-their-field-can-write.md).
