# Z12. A set could not be written if its elements needed their field's annotations

**Fixed.** Rank 3, outage.

## How it showed
It was found by a reviewer, in an attack on [J1](bug-J1-sorted-sets-broke-sound-types.md), and was in no release. A `Set<LocalDate>` with `@JsonSerialize(contentUsing = ...)` could not be written.
Nor could a set whose elements point back at its holder, by a field that `@JsonIgnoreProperties` on the set leaves out.

## Cause
`JsonSets` writes each element alone to sort it, and so without what the set's field says about it.

## Fix
An element that Jackson cannot write alone is sorted by what its field's serializer writes. A set that is met again while it is being sorted is not sorted at that place, which only the sorting sees.
Every set that could be written before keeps its order, so no stored key changes. Sorting elements that point back takes time in the square of their number, which `withUnsortedSets()` avoids.

## Test
`SilentMistakesTest.aSetWhoseElementsOnlyItsFieldCanWriteIsSortedToo` and `soIsOneWhoseElementsPointBackAtItsHolder` fail without the fix.

## Attacked
It was only read. Nothing was found.
