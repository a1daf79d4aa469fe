# KN1a. A `join` does not notice every late delivery

**Open.** A change that is delivered late misses the events that a `join` has joined meanwhile. An event that reaches Kafka over three minutes after its row was deleted finds no row, even if it is stamped before that. `joinAsOf` goes by event time instead.

Found while fixing [KN1](bug-KN1-held-up-event-sees-a-later-row.md).

## An event that comes after its row has been swept: fixed
It got the later row, and the job was healthy. The sweep now keeps the timestamp of the last change that it forgets, unless that only repeated the row. An event that is stamped before it stops with `join-order`.
It does so under `--by stamps` too, since the row that it needs is gone.

`JoinOrderTest.anEventThatWasHeldUpForLongerThanRowsAreKeptGetsALaterRowOnlyWithConsent` follows the advice. It replaces the expected failure that showed the later row.

**Cost.** One cell of 8 bytes and its name for each row that has changed since the load. A deletion reads it, and so does an event that is over a minute old. No message is added, so the size of the fleet does not matter.

## What is left
- **A late change.** When the event is joined, a change that is still with its sender looks like none at all. Without a watermark no wait is long enough.
  `JoinOrderTest.aChangeThatWasHeldUpCountsForTheEventsThatAreStampedAfterIt` is expected to fail.
- **A deleted row.** Its timestamp goes with it. Otherwise the join would keep every key that was ever deleted, and an erased customer's too.
- A change that is stamped before an earlier change of its row takes that one's place in the history, so the join cannot ask about the row between them.
