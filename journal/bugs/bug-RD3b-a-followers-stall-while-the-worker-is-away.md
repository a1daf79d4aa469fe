# RD3b. A follower's stall stops a `join` if its worker is away meanwhile

**Open.** It asks for `order-join`, although every clock is right.

## How it showed
It is what the fix of [RD3](bug-RD3-a-followers-stall-stops-a-join.md) left, and was shown in the simulator.

## Cause
Only workers time the followers. A tick has trouble only if a leader did not answer, and this one does. The cure is for `Ticker` to watch the followers too, without more requests than a quota allows it.

## Test
`NeedlessQuestionsTest.alsoIfTheWorkerIsAwayMeanwhile` is expected to fail.

## A way around it
Answer `order-join --by stamps` if the senders' clocks are sound. The answer can be given beforehand.
