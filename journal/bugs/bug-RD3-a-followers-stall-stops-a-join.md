# RD3. A follower's stall of 2 s stops a `join`

**Fixed** for a job whose worker runs. It asks for `order-join`, although every clock is right.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. The followers of the stream's leader fetched nothing for 2 or 3 s. 362 of 663 events then waited for an operator.

## Cause
The leader still confirms its end, so `ConfirmedEnds.ask` and `Ticker.write` see no trouble. The held records then appear with early timestamps, and `InputOutages` blames their sender's clock.

## Fix
While the end of a join's stream stands still, its worker has `FollowerWatch` time the topic's writes, as idleness does. A wait of over 0.2 s is trouble, like an unanswered question. A sample ends only with the wait, when the held records are there already, so one that stays open counts too.

**The cost.** For a topic with a quiet partition, each of its workers makes up to five such surveys a second.

**What stays.** Controllers do not time followers. If the stall falls into a worker's absence, the join still asks: [RD3b](bug-RD3b-a-followers-stall-while-the-worker-is-away.md).

## Test
`NeedlessQuestionsTest.alsoAfterOneOfTwoSeconds`.
