# RD4. A dead broker stops a `join` that has two senders

**Fixed.** It asks for `order-join`, although every clock is right.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. One broker's machine died. One sender found the new leader in 4 s, and one with default timeouts in 30 s. 461 of 1,203 events then waited for an operator.

## Cause
`InputOutages.RECOVERY_MILLIS` excuses early timestamps for 10 s from the new leader's first record. Idleness and the autoscaler give senders 45 s.

## Fix
After an election, early timestamps are excused for those 45 s. A stall with no election still gets 10 s, since no sender then waits for a dead broker.

**The cost.** A sender whose clock first goes wrong within 45 s of an election goes by its timestamps until then, where it used to be asked about after 10 s. We weighed going on only while held records keep coming. A sender that first writes to the dead broker after 15 s would still have stopped the join.

## Test
`NeedlessQuestionsTest.alsoIfOneSenderTakesHalfAMinuteToNotice`. `JoinOrderTest.anEventThatAnOutageOfKafkaHeldUpGoesByItsStampAndALaterOneIsAQuestion` now waits 45 s for its question, and not 30.
