# RD4. A dead broker stops a `join` that has two senders

**Fixed.** It asks for `order-join`, although every clock is right.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. One broker's machine died. One sender found the new leader in 4 s, and one with default timeouts in 30 s. 461 of 1,203 events then waited for an operator.

## Cause
`InputOutages.RECOVERY_MILLIS` excuses early timestamps for 10 s from the new leader's first record. Idleness and the autoscaler give senders 45 s.

## Fix
After an election, early timestamps are excused for those 45 s. A stall with no election still gets 10 s, since no sender then waits for a dead broker.

A producer that has written to the partition on time since the election gets only the 10 s. An idempotent one keeps its order, so nothing that it sends later can have been held up. The first fix lacked that, and could turn a question into a wrong row.

**The cost.** A sender with no producer id, or whose first record after an election has a clock that has newly gone wrong, goes by its timestamps for those 45 s. Such a record looks just like one that was held up. We weighed going on only while held records keep coming. A sender that first writes to the dead broker after 15 s would still have stopped the join.

## Test
`NeedlessQuestionsTest.alsoIfOneSenderTakesHalfAMinuteToNotice`. `JoinOrderTest.anEventThatAnOutageOfKafkaHeldUpGoesByItsStampAndALaterOneIsAQuestion` now waits 45 s for its question, and not 30.
