# S2. An `Error` from a job's code killed every worker in turn

**Fixed.** Rank 1, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested keyed state and its migration.
A function threw `new Error("unreachable")`, and the worker exited. So did each worker that took over its range. That happened under
`onFailure(DEAD_LETTER)` too, and even if the call had only run ahead and would never throw in log order. A service with a timeout of
`ChronoUnit.FOREVER` did the same. This was also reported as A11.

## Cause
Each place that ran a job's code caught exceptions and three kinds of `Error`. Anything else left the event loop, or ended a thread, and a node halts on either.

## Fix
Functions, timers, views, event time, service handlers, the trial of new codecs, the warm-up and HTTP requests now catch `Throwable`, and hand it
to `JobFailure`. That passes on only an `OutOfMemoryError`, since the event that meets it need not be to blame (K16). It also replaces a failure whose
message throws, or is too long for a heartbeat.

Three more ways to the same end are closed:
- A hot key's `CopyingCodec` was run when the commit was sealed, where no event could be failed. It now runs within the call.
  **That costs one encoding for each event**, for jobs that have such a codec. The metering job has none.
- A failure on a thread that the job started for itself is logged. It is known by its stack, which has classes of the job's jars and none of the node's.
- A service's timeout is cut to 100 years, and a lateness or an idle timeout of any length no longer overflows.

A job can still end its process with `System.exit`, or by exhausting the heap.

## Test
`JobErrorsTest` throws five kinds of `Error` from each place, and fails without the fix. `JobsTest.aThreadThatTheJobStartedIsToldFromOneOfOurs` covers the threads, and
`LateEncodingTest` shows that no codec runs outside a call.
The simulator stands for a call that hangs by an error that the engine does not catch, so that is now a kind of `OutOfMemoryError`.
Run again on real processes, the job whose call ran ahead gave all 15,000 results, and the one bad record became one dead letter with all three workers alive.

## Attacked
Two things broke, and are mended with tests that fail without that.
- An exception with no stack trace, on a thread that the job had started, ended four workers in turn. Such a thread is now also known by the code that created it (`JobsTest.aFailureWithNoStackIsToldByWhoCreatedItsThread`).
  On real processes all workers then lived, also when the thread ran only the JDK's code.
- Under `onFailure(DEAD_LETTER)` the fix made a dead letter of an event that met an `InternalError`, or an `OutOfMemoryError` that a library had wrapped. A failure of the JVM now blocks the event, which is tried again
  (`JobErrorsTest.aFailureOfTheJvmBlocksItsEventAndMakesNoDeadLetter`).

An `OutOfMemoryError` that the JDK throws for a string that is too long still ends every worker, although the heap is not full. That is in K16.
