# K42. A call that hangs only on old state blocks a sound record

**Fixed.** Rank 3, outage.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
It was found by reading, and a test showed it. While an `open` waited, its `close` ran ahead, found nothing open and hung. After the restart the `close` was blocked, although it would have succeeded in its turn.

## Cause
A call was run ahead on whatever state its key had, to load the pages that it would read. A job need not end on a state that its event can never meet.

## Fix
A call is shown no state until nothing else can run on its key before its turn, which is the rule that requests to services already had. Until then it only *peeks*: it is run once, as far as its first read of stored state.
If that misses, the page is loaded, and the call is not resumed. So whatever makes a call hang or end its process ahead of its turn would do so in its turn too, and a hang still costs one restart.

It costs some prefetching. A key's first pending event runs ahead in full, as before. Its later events, and timers that are not yet sure to be next, load only what their first read needs. A busy key whose events read a value and then
scattered entries of a cold map therefore fetches those one event after another. That stalled moves, and [rehearsals](../decisions/bursts-over-cold-state.md) have since mended it, still without showing a call old state.

Two things are as they were, by design. A call that really hangs stops its worker's other ranges for `call-timeout`, since a worker has one thread for its job's code and cannot tell a hang from a slow call any sooner.
And a timer that an earlier call then cancels may have been started, up to its first read.

An earlier fix was taken out again. It marked a call that hung while it could still be stale, and forbade only running it ahead. A record that always hangs then cost two restarts, where PR58 promises one.

## Test
In `DeadlyCallsTest`: `aCallThatHungOnlyOnOldStateDoesNotBlockItsRecord`, `aCallThatWasFatalOnlyOnOldStateDoesNotBlockItsRecord` and `norDoesOneThatWouldHangOnAnOldMap`, which fail without the fix.
`aCallThatAlwaysHangsCostsOneRestartThoughItWasStartedAhead` holds the other promise, and `HangChecker` is unchanged.

## Attacked
In the simulator one key had a map of 10 MB and a cache of 1 MiB. Its function read a value and then a scattered entry, and caught every `Throwable` around both reads. It got three bursts of 2,000 events with 1,000 timers each, one just after a restart.
Each burst ended within 13 s, in under three runs for each call, and every count was right and in order. Pinned pages were not counted. By reading, a call that peeks keeps its one page until it retires, as any other keeps its own.
A function that catches every `Throwable` and reads again in a loop never ends once it is unwound. That was so before, but a peek now unwinds it far more often.
