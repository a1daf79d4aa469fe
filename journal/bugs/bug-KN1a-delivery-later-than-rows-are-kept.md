# KN1a. A `join` does not notice every late delivery

**Fixed.** A change that was delivered late counted in a backlog and not in calm, and hid the versions that it was stamped before. An event that reached Kafka over three minutes after its row was changed or deleted got the later row, or none, and nobody was asked.

Found while fixing [KN1](bug-KN1-held-up-event-sees-a-later-row.md).

## An event that comes after its row has been swept: fixed
It got the later row, and the job was healthy. The sweep now keeps the timestamp of the last change that it forgets, unless that only repeated the row. An event that is stamped before it stops with `join-order`.
It does so under `--by stamps` too, since the row that it needs is gone.

`JoinOrderTest.anEventThatWasHeldUpForLongerThanRowsAreKeptGetsALaterRowOnlyWithConsent` follows the advice. It replaces the expected failure that showed the later row.

**Cost.** One cell of 8 bytes and its name for each row that has changed since the load. A deletion reads it, and so does an event that is over a minute old. No message is added, so the size of the fleet does not matter.

## A late change: fixed as far as it can be known
A backlog now has [the windows of calm](../decisions/recording-the-order-of-inputs.md). A change that came after an event, and whose timestamp contradicts that by over 0.4 s, counts in neither, and is no question.
It used to take the place of every version with a later timestamp. It now goes behind them, so the events that came before it still find their rows. This needs feature level 3.

## A deleted row: fixed
A key that is deleted keeps nothing, or the join would keep an erased customer's key for ever. Its range keeps the latest timestamp of such a deletion instead, in its checkpoint. An event that is older and finds no row stops with `join-order`.
That can be a needless question, about a key that never had a row. It takes an event that is over three minutes late.

## What remains
When an event is joined, a change that is still with its sender looks like none at all. Without a watermark no wait is long enough. [The guarantees](../../docs/guarantees.md#the-order-of-two-topics) state that, and `joinAsOf` avoids it.

**Tests.** `JoinWindowsTest`, `RowChoiceTest`, and the twins' trait `JOIN_WITH_HELD_CHANGES`. `JoinOrderTest.aJoinThatKeepsUpDoesNotWaitForAChangeThatIsHeldUpEvenByStamps` asserts what remains.
