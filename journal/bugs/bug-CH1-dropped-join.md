# CH1. A change that drops a join lost the events that it held

**Fixed.** Found in an outside test of d85756c7.

- **How it showed.** 1,346 of 140,493 orders got no result.
- **Cause.** The drain stopped the table before the stream, and took "has read its topic" for "has finished", so the join still held events at the change.
- **Fix.** `DrainPlan` stops the stream first, and the table only once the join holds nothing. See [the closing cut](../decisions/the-closing-cut.md).
- **Test.** `ClosingCutTest.aDroppedJoinFirstFinishesItsEventsEachWithTheRowOfItsTime`.
- **Cost.** One more cut, about a commit, for each join in the pause. That is one request to each of its workers, and nothing for each output partition. Not measured.
