# KN1a. A `join` does not notice every late delivery

**Open.** An event of a `join` that reaches Kafka over three minutes after a change sees it, even if it is stamped before it, and a change that is delivered late misses the events that were joined meanwhile. `joinAsOf` goes by event time instead.

Found while fixing [KN1](bug-KN1-held-up-event-sees-a-later-row.md).

**Cause.** The join has deleted the old row by then, or has published the result. Without a watermark, nothing says how long to keep the one or hold the other.
A change that is stamped before an earlier change of its row also takes that one's place in the history, so the join cannot ask about the row between them.

**Left to try.** A timestamp that is kept with every row would let the join ask in the first case, though it could not give the old row.

**Test.** `JoinOrderTest.anEventThatWasHeldUpForLongerThanRowsAreKeptSeesTheRowOfItsStamp` is expected to fail.
