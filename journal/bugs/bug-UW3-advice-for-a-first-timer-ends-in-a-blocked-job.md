# UW3. The advice for a re-keyed function's first timer ends in a blocked job

**Open.** The upgrade is refused, and the way that the refusal names cannot work if senders spell keys in several ways.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. `inTimeOrder()` does not build with `allowingLateness`, so the tester took the other way: export, change `rekeyed` to `checked`, import. That was accepted. The new job blocked on every partition, and the old one had stopped for good.

## Cause
`KeyLayouts.requireNoTimersAmongEvents` leaves out that condition, and the import samples no keys. It also leaves out the way that works.

## Test
`OperatorsDeadEndsTest.aRekeyedFunctionThatGainsATimerIsToldTheWayThatWorksForEverySender` is expected to fail. It checks the refusal's words; the import has no test.

## A way around it
Put the timer in a second function, behind `byKey()`. That takes one upgrade, and loses nothing.
