# TF2. A number in a JSON input passed for a constant of an enum whose codes are text

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of the fix of [X41](bug-X41-number-for-an-enum.md), who had written none of the code. An enum's `@JsonValue` gave "day" or "night", and the input `{"tariff":1}` was counted as night.

## Cause
That fix excused every enum with a `@JsonValue`. Unless that is a number, Jackson takes a number for the constant's place.

## Fix
An enum whose `@JsonValue` is a `String` is checked too, so such a record is a dead letter.

## Test
`JsonInputsTest.norIsItThatOfAnEnumWhoseCodesAreText` fails without the fix.
