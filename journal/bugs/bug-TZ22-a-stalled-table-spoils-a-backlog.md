# TZ22. A short stall of a broadcast table gave a whole backlog the latest rows

**Fixed.** A table that did not answer when a record came is now in a gap of its own, which ends with the first poll that has it.

Found in an outside test of 4d68e1e61. The workers were down for 21 s, and the table's broker was paused for 2 s of them. 1,124 of 1,981 events, 598 windows and 580 timers then saw rows from up to 26 s later. The control with no pause had none. That broke PR86.

**Cause.** A poll leaves out a table that takes over 0.2 s. The record's turn then had no cut for it, and neither had the step at which it raised the watermark. A timer with no cut sees the latest rows. A key never goes back, so the rest of its backlog saw them too.

**Fix.** A range that is behind searches onwards for the next tick that has the table, and takes its worker's own polls if they are earlier. A range that keeps up has no later tick yet. It waits until its copy of the table is confirmed, and that ends the gap.

| option | why not |
| --- | --- |
| Take the later cut as exact | Events in the stall go by timestamps today, and would see later rows. |
| Mend only the reading of ticks | A first stage that keeps up still sends a step with no cut to a later one that is behind. The tester showed that as well: 331 of 398 windows. |
| Let the later stage take the next step that has the table | It may not have read that far. |
| Wait only if the input has event time | That was 73c6c27b6. The same tester then showed a record with no cut pass another partition's earlier ones behind a `keyBy`: 23 of 40 got a later price. Waiting always also ends a patience of 0.4 s. |
| Wait for 12 s at most | That is one more threshold, and leaves the bug in longer outages. |

The first fix doubled its steps through the ticks. A second reader stalled the table twice, and the search then jumped over the six seconds in between: two windows had the price of the second stall's end. It now reads every page, and remembers how far a stall went.

The search also took any tick with the table for the stall's end. A controller writes the last tick of a quiet time only with its next one. In seed 52 of [the twins with a stall](leads.md), one controller's tick of 24.63 s so came after the other's of 24.85 s, and on the next page. It had the table, but lacked the record of 24.84 s. The search ended there, the record's gap ended at the new owner's own poll of 33.7 s, and so did the timers of the whole backlog behind it. The search now goes on to a tick that has both the table and the record.

**Cost.** While a table cannot be read, every input on the way to its lookup waits too, and so do that stage's other results. Until now only the lookup's stage waited. `status` names the table.

**Test.** `BroadcastStallsTest` failed in all ten of its cases that have a backlog. `BroadcastWaitsTest` has the case with no event time. `BroadcastStallsTest` and `SourceWindowsTest` each have a case with a late tick. The three fixes have planted bugs.
