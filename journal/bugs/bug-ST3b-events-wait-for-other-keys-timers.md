# ST3b. Events wait for all the timers of their range that fall due together

**Open.** Timers at midnight and the close of a large window have this shape. No answer is wrong.

## How it showed
It was found in an outside test of 9d552cb60, on real processes. A million timers fell due at once on two workers. Events waited 2.4 s if the state fitted the cache, and 13.8 s if it was four times as large. A growth at that moment added 3 to 4 s to the first figure, against the promised 0.5 s. On 47b3386f1, events waited up to 32 s in a rescale with a kill.

## Cause
A due timer fires before the later events of its whole range, although only its own key's need that. That a new owner must first fetch each timer's state is a guess at the rest.

## Test
`LongWaitsOfEventsTest.alsoTenSecondsOfThem` is expected to fail, and passes with a hundred timers. The growth has no test.

## A way around it
Spread the timers over some minutes, as by a hash of the key.
