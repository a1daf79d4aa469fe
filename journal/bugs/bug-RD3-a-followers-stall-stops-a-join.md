# RD3. A follower's stall of 2 s stops a `join`

**Open.** It asks for `order-join`, although every clock is right.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. The followers of the stream's leader fetched nothing for 2 or 3 s. 362 of 663 events then waited for an operator.

## Cause
The leader still confirms its end, so `ConfirmedEnds.ask` and `Ticker.write` see no trouble. The held records then appear with early timestamps, and `InputOutages` blames their sender's clock.

## Test
`NeedlessQuestionsTest.alsoAfterOneOfTwoSeconds` is expected to fail. It passes with a stall of 0.1 s.

## A way around it
Answer `order-join --by stamps` if the senders' clocks are sound. The answer can be given beforehand.
