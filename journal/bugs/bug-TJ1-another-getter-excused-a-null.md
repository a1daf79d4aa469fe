# TJ1. Another field's getter let a null in JSON state come back as a default

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of the fix of [TG8](bug-TG8-default-of-an-oddly-named-field.md), who had written none of the code. A class had a limit that was null, beside a field `kWh`. The limit came back as 0.

## Cause
That fix let any property with no field of its name stand for the field that was null.

## Fix
The getter must have the field's name, in any case of letters. A default for a field such as `mPlan` is therefore refused, and blocks its range until the field is renamed or initialised.

## Test
`JsonLossesTest.anotherFieldsGetterExcusesNoNull` fails without the fix.

## Attacked
The finder proposed this fix, and tried it on both cases and on eight sound classes. No other tester has.
