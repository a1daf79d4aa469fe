# OD8. One event that came before its broadcast row gives a whole backlog later rows

**Fixed**, up to the limit of [OD8b](bug-OD8b-too-many-keys-ahead.md). From 4,096 keys after that event, every lookup of the range sees the latest table. The job is healthy.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. In a backlog, one event came a second before its row, and its function threw for the lack of it. 15,904 of the 20,001 lookups of other keys then had a later price. 9d552cb60 was right.

## Cause
`TableRetries.run` tries the failed call again with the latest table, which makes that the floor of its key. `KeyFloors` keeps 4,096 keys apart. When `raise` evicts this key, its floor becomes that of all the others.

## Fix
What a call sees beyond the cut that its range has come to is a floor that is *ahead*. It is never evicted, and commits name its key, until the range has caught up. See [the decision](../decisions/floors-that-are-ahead.md). The lead CD2 of an outside review was this bug, and its variant with a kill.

Below feature level 4, the next owner takes those keys for ordinary ones, so a move in that backlog still has the old effect.

The same mistake was in a stage that is not partitioned by key. All its calls share one hash, so one retry bound the whole partition at once. Its floors now go by each record's own key.

## Test
`LaterPricesInABacklogTest.soDoesOneThatCameBeforeItsRow`, and the tests after it.
