# TG8. A getter's default blocked its range if Jackson named the property differently

**Fixed.** Rank 3, outage.

## How it showed
Found by a tester of the fix of [TG1](bug-TG1-null-that-came-back-as-a-default.md), who had written none of the code. The field was `kWh`, and Jackson calls the property of `getKWh()` `kwh`.

## Cause
That fix looked for the getter by the field's name.

## Fix
The names are compared in any case of letters. A first, looser rule was [TJ1](bug-TJ1-another-getter-excused-a-null.md) and [TJ2](bug-TJ2-default-in-a-class-with-no-setter.md).

## Test
`JsonLossesTest.soItIsIfJacksonGivesThePropertyAnotherName` fails without the fix.
