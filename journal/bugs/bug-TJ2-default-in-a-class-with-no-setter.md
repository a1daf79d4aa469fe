# TJ2. A getter's default still blocked its range if the class had no setter

**Fixed.** Rank 3, outage.

## How it showed
Found by a tester of the fix of [TG8](bug-TG8-default-of-an-oddly-named-field.md), who had written none of the code. The class had a field `kWh` and a creator.

## Cause
That fix asked for a setter.

## Fix
That of [TJ1](bug-TJ1-another-getter-excused-a-null.md).

## Test
`JsonLossesTest.itsOwnDoesThoughTheClassHasNoSetter` fails without the fix.

## Attacked
The finder proposed this fix, and tried it on both cases and on eight sound classes. No other tester has.
