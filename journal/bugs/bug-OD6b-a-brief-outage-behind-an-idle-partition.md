# OD6b. After a move or a brief outage, timers behind an idle partition see later broadcast rows

**Open.** It is what is left of [OD6](bug-OD6-an-idle-table-gives-a-backlog-later-rows.md). The job is healthy.

## How it shows
A partition with `idleAfter` gets a new owner within 15 s, or within `idleAfter`. That owner may wait 45 s before it calls the partition idle. Windows and `joinAsOf` behind a `keyBy` then see the table of the time when they at last fire. The same holds after a long outage, if the range moves again during that wait.

## Cause
The stage has gone on with later records, and a timer sees no less than its range has. Holding those back [stopped all results](bug-FL1b-a-move-waits-for-idleness.md) after every move.

## What a fix needs
Either a new owner must take over its predecessor's knowledge that the partition is idle, or a timer must see only what the call that set it saw.

## Test
`LaterPricesInABacklogTest.norAfterABriefOutage` is expected to fail.
