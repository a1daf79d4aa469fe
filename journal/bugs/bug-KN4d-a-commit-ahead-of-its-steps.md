# KN4d. After a crash or a move, a timer could see a later broadcast table

**Fixed.** It needed feature level 3 to show, since a timer at level 2 always sees the latest table. No format has changed.

Found by the twins, in seed 11. A session that an event had closed saw a change that was sent four seconds after that event.

**Cause.** Other ranges' records raise a range's watermark too, so it finds their cuts and notes [steps](../../docs/protocol/lookups.md#timers-have-the-cut-of-a-step) for them. That takes a question to Kafka, but its position passed them at once.
A commit in between could not say which cut its timers needed, and the next owner would never read those records. So it stored a step with no cut, which means the latest table.
A next owner that began late then showed those timers every change since. It needed two ranges that read one partition, as after a split or a growth.

**Fix.** A checkpoint stops before the first record, or rise of an idle watermark, whose turn is unknown. `InputQueue.resumePoint` gives that offset with its watermarks. None of the range's own records is processed beyond it, so nothing is repeated.
The next owner reads those records again, and finds their cuts in the ticks. The step with no cut is deleted.

| other option | why it was not built |
| --- | --- |
| Let the commit wait for the cut. | A table that cannot be read would stop the commits of all the worker's ranges. |
| Store the record's offset in the step, for the next owner to look up. | It is a new format, and a second way to find a turn. |

**Cost.** While a range cannot find a cut, its committed offset stands still even before other ranges' records, and its lag shows that.

**Tests.** `LookupsAfterAGrowthTest.aTimerThatAnotherRangesEventFiresSeesItsRowAfterACrash`, and seed 11 of the twins.
