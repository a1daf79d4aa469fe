# PB10. An erasure that an upgrade added missed the timers from before the upgrade

**Fixed**, by a refusal with a way on that keeps all state. Wrong answers.

## How it showed
Found in an outside test of d85756c7. A function set a reminder for each order, and `tidewater upgrade` put `erasedBy` before it. A customer who had
ordered before the upgrade was erased, and still got her reminder.

## Cause
Timers are stored by their times, so `Erasable` lists each key's in its state. That list began empty. An import did not fill it either.

## Fix
An import lists every timer that it gives such an operator. `GraphDiff` refuses to add an erasure to a kept stage whose function overrides `onTimer`,
and advises an export and an import, or a new name. Windows and other functions may still gain one in place. A job that has made this change under
d85756c7 keeps its unlisted timers until they fire, or until it is exported and imported.

Two cures without a refusal were weighed, and not built. A mark for each erased key would keep that key for ever. A search of the key group's timers
would make every erasure read them all.

## Test
`GraphDiffTest.aFunctionCannotGainAnErasureThatWouldMissItsTimers` and `ImportedFieldsTest.anErasureIsToldOfItsFunctionsTimersAndOfNoOthers`.

## Cost
The change takes a stop and an import, also for a function whose timers do nothing once its state is gone. Nothing at run time.
