# TF1. JSON state whose getter gives a default for null blocked its range

**Fixed.** Rank 3, outage.

## How it showed
Found by a tester of the fix of [TA3](bug-TA3-json-losses-that-passed.md), who had written none of the code. A sound job blocked at its first event with "the value.plan is null, and would not be". No release had this bug.

## Cause
That fix compared fields. Here the field was null, its getter gave a default, and the default was stored and read back.

## Fix
A field that was null counts as lost only if the object that is read back would be written differently. That was too loose and too strict, which are [TG1](bug-TG1-null-that-came-back-as-a-default.md) and [TG5](bug-TG5-default-beside-a-set.md).

## Test
`JsonLossesTest.aNullThatItsGetterGivesADefaultForIsNoLoss` fails without the fix.
