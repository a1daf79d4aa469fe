# RD4. A dead broker stops a `join` that has two senders

**Open.** It asks for `order-join`, although every clock is right.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. One broker's machine died. One sender found the new leader in 4 s, and one with default timeouts in 30 s. 461 of 1,203 events then waited for an operator.

## Cause
`InputOutages.RECOVERY_MILLIS` excuses early timestamps for 10 s from the new leader's first record. Idleness and the autoscaler give senders 45 s.

## Test
`NeedlessQuestionsTest.alsoIfOneSenderTakesHalfAMinuteToNotice` is expected to fail. It passes if that sender takes 6 s.

## A way around it
Answer `order-join --by stamps` if the senders' clocks are sound. The answer can be given beforehand.
