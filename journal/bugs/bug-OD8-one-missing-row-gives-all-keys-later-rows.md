# OD8. One event that came before its broadcast row gives a whole backlog later rows

**Open.** From 4,096 keys after that event, every lookup of the range sees the latest table. The job is healthy.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. In a backlog, one event came a second before its row, and its function threw for the lack of it. 15,904 of the 20,001 lookups of other keys then had a later price. 9d552cb60 was right.

## Cause
`TableRetries.run` tries the failed call again with the latest table, which makes that the floor of its key. `KeyFloors` keeps 4,096 keys apart. When `raise` evicts this key, its floor becomes that of all the others.

## Test
`LaterPricesInABacklogTest.soDoesOneThatCameBeforeItsRow` is expected to fail. It passes if the row comes first.

## A way around it
Have the function give a result or a dead letter for a missing row, instead of throwing.
