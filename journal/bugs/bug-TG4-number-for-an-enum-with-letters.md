# TG4. A number in a JSON input passed for a constant of an enum whose codes are letters

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of the fix of [TF2](bug-TF2-number-for-an-enum-with-codes.md), who had written none of the code. The enum's `@JsonValue` was a `char`, and the input 1 was counted as its second constant.

## Cause
That fix checked only codes that are a `String`.

## Fix
Characters are checked too.

## Test
`JsonInputsTest.norOfOneWhoseCodesAreLetters` fails without the fix.

## Attacked
A new tester, on real processes, reran the first case, which held.
