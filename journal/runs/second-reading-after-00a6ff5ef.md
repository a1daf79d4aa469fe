# Second reading of the checks that changed after 00a6ff5ef

The reader is a model that wrote none of these. It judged them from their diffs and the code around them, and ran none.

| check | the change | verdict |
| --- | --- | --- |
| `LedgerOracle.countAt` (c79ff68cd) | A read that names a moved event's partition is held to that partition's offsets. | Stricter. It used to count every moved event by the last offset at home. One hole is left: an answer that names a partition in which its key has no event passes if it shows just the events at home, so the name itself is not checked. |
| `TimersAwaitEvidenceTest.theStatusNames…` (3c99d555c) | The expected failure of [SW1](../bugs/bug-SW1-a-commit-hides-an-earlier-stage.md) became an assertion, which lets a range in the middle wait for a commit. | As strict for the bug. The last range must name the earlier stage in all five looks, where one used to be enough. It is looser than the expected failure only for the range that has no timer. |
| `DeduplicationTest.anUpgrade…` (343fdcae0) | It expects a refusal, where it expected that no repeat passes. | Accepted. The deleted ids are gone, so no answer is known for such a record. The cost is that the lateness cannot grow while that state is kept. |
| `InputOutagesTest` (dc86350cc) | Elections moved to a class of their own, and one test is new. | As strict. Every earlier case keeps its numbers and its expected value. |
| `SimLog.timeFollowers` (cb98ecfaf) | If the brokers are far away, the answer takes two or eight times that distance, in turn. | Stricter. It adds a delay that the real port has, and draws no dice. With near brokers it answers at once, as before. |
| `released-api/api.txt` | One constructor of `api.spi.SentRecord` is no longer listed. | Accepted. That package said in the release that it is not for jobs, and may change. No page of the manual names the class. |

## The argument in FJ1
[Its page](../bugs/bug-FJ1-stamps-overrule-a-growth-in-a-gap.md) says that nothing parts a new producer whose clock is behind from a sound one beside a producer that has not heard of the growth. That holds for plain and idempotent producers. The two logs can be equal in every offset, timestamp, id and sequence number. An id shows at most when its producer began, and the time of the growth would not help either, since the old producer may write to the old partition after it.

It does not hold for transactional producers. A broker stamps each commit marker, so those give an order that no sender's clock has a part in. The engine does not use them. So the case stays an open bug, and cannot be stated as a limit for all senders.

## The checks of lookups
This reader is another model, which wrote none of them and ran none.

| check | the change | verdict |
| --- | --- | --- |
| `RowRules`, for wrong clocks | Later rows in a gap are excused only behind a `keyBy`, and [WC1](../bugs/bug-WC1-a-slow-worker-cannot-order-a-gap.md) stands behind that. | Stricter than on 00a6ff5ef. It is wider than WC1, which needs a slow worker and not just any wrong clock. |
| `RowRules.awaitsAnUnseenGrowth` | A timer's later row is excused only if its event lies in a gap, and before a growth in that gap. | Stricter than AU1b's excuse. Accepted, since no log says when the topic grew. |
| `GapsInTheTicksTest.alsoIfTheInputGrows` | An expected failure became an assertion, which leaves out the reminders of the last round before the stop. | Accepted. No event fires those until the gap's first, so they are late without any stop too. |
| `GapsInTheTicksTest.alsoIfItIsFarAway` | Kafka is 130 ms away, and not 110. A new test keeps 110 ms, and allows rows from under a second later. | Weaker at 110 ms, where it had passed by its timing. The new bound is the promise for a narrow window. |
| `HeldThroughAChangeTest` | At level 4 a change of the graph now waits for a blocked sender, so the test mends that sender first. | Stricter on the rows, which were HL1's expected failure. While the table is busy, a new graph can no longer be the cure of such a sender. |
