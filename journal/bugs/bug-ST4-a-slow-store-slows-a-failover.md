# ST4. A slow store makes a failover several times as long for keys that were not in use

**Open.** The saved working set has [mended that for the keys in it](../decisions/a-failover-in-one-round-trip.md). No answer is wrong.

## How it showed
It was found in an outside test of 9d552cb60, on real processes. A worker was killed while each request to the store took 1 to 2 s. Events waited about 20 s, against 1.5 s with a quick store. It has not been measured on real processes for this build. In the simulator, at 2 s a request, events wait 8 s if they need entries that the set lacks.

## Cause
The new owner reads such state from the store's files, in several requests of which each needs the answer to the last.

## Test
`LongWaitsOfEventsTest.alsoForOthers` is expected to fail, and passes for entries that were in use.

## A way around it
None is known.
