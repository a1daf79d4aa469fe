# UW3. The advice for a re-keyed function's first timer ends in a blocked job

**Fixed.** The upgrade was refused, and the way that the refusal named could not work if senders spelt keys in several ways.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. `inTimeOrder()` does not build with `allowingLateness`, so the tester took the other way: export, change `rekeyed` to `checked`, import. That was accepted. The new job blocked on every partition, and the old one had stopped for good.

## Cause
`KeyLayouts.requireNoTimersAmongEvents` leaves out that condition, and the import samples no keys. It also leaves out the way that works.

## Fix
The refusal and the manual first name the way that works for every sender: a second function, behind `byKey()`. They offer the import only with its condition.

The import still samples no keys. A sample cannot show that every sender spells as the codec does, and the checked stage blocks and loses nothing if one does not. The savepoint that was exported still starts the old code.

## Test
`OperatorsDeadEndsTest.aRekeyedFunctionThatGainsATimerIsToldTheWayThatWorksForEverySender`.
