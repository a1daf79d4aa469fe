# X1. Kills could block a sound record, or decline a key's view, until an operator came

**Fixed.** Rank 2, outage.

## How it showed
It was found by a reviewer, in an attack on [K16](bug-K16-record-that-exhausts-the-heap.md), whose fix caused it. Two kills that landed in one slow call blocked its range for good.
So did a single death in any call, if the next process in that directory was killed while it joined.

## Cause
The report of a death did not say how the process had ended. It also had the nonce of the process that sent it, so two processes that reported one death passed for two deaths.

## Fix
A report has the nonce of the term that died. A worker that runs out of memory leaves the file `out-of-memory` in its directory: the launcher sets `-XX:OnOutOfMemoryError` for that, and the handler of crashes [marks the call itself](bug-RP5a-a-second-thread-halts-first.md) if the error reaches Java code.
Only two deaths with that mark block a call. Two without it pause the call for 10 s, and each further one doubles the pause, up to 43 minutes (`Deaths`). The leader ends a pause by itself.

It costs two optional fields. A call that crashes native code, or that the kernel kills for its memory, is still named, but now costs a worker or two after each pause until somebody skips it.
So does one that exhausts the heap of a worker which was started without the launcher. A new leader begins with short pauses again.

## Test
`DeadlyCallsTest.aSoundCallInWhichTwoWorkersAreKilledGoesOnByItself` and `oneDeathCountsOnceHoweverManyProcessesReportIt` fail without the fix.
`aCallThatAlwaysEndsItsProcessForNoKnownReasonIsNamedAndTriedEverMoreRarely` has the other side, and `OutOfMemoryMarkIT` has the launcher.
On real processes, two kills in a call of 1.5 s blocked its range before the fix, and now cost 10 s. The first reproduction of K16 still ends in a block that names the record.

## Attacked
All controllers were restarted during a pause. The next leader ended it, and `status` was clean (`aPauseEndsThoughTheLeaderChangesDuringIt`).
