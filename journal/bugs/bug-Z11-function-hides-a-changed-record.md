# Z11. A function that caught its own exceptions hid a branch's change to a shared record

**Fixed.** Rank 2, lost data.

## How it showed
It was found by a reviewer, in an attack on [A17](bug-A17-five-silent-mistakes.md), and was in no release. A `process` function had `catch (RuntimeException e)` around its own output, and skipped or rejected the record there.
When a later branch changed that record, the other branch's result was missing and nothing blocked. In a stage with `OnFailure.DEAD_LETTER`, a wrapper with a message of over 4,000 characters made a dead letter too.

## Cause
The refusal was an ordinary exception, and passes through the job's function on its way to the engine. And the stand-in that `JobFailure` makes for a long message had no cause.

## Fix
It is now a `SharedRecordError`, which `catch (Exception e)` lets pass. A stand-in keeps a cause that is no fault of the event, which also holds for a wrapped failure of the JVM. It costs nothing.
If a function catches even that, the flow throws it again once the function has ended.

## Test
`SilentMistakesTest.norDoesAFunctionThatCatchesItsOwnFailuresHideThat` fails in all three ways without the fix.

## Attacked
A function that caught `Throwable`, and skipped or rejected the record, still hid the refusal. That is mended, and the test has those two ways too, which failed before.
The test no longer reaches the stand-in for a long message, so `JobFailureTest` does.
