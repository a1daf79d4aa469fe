# A common turn before a cut

**Problem.** Behind a `keyBy`, a record that sees a new change of a broadcast table waits in state until every sender has come as far. A cut took a stage to be finished once it had read its topic, so such records crossed it. In an outside test of 47b3386f1, a change of the graph lost 16 to 45 results or repeated 20 to 78 ([OP2](../bugs/bug-OP2-a-change-of-the-graph-loses-held-records.md)), and an export's counts lacked 20 to 60 records ([OP1](../bugs/bug-OP1-an-import-loses-held-records.md)). The stopped senders make no progress, so waiting alone never ends.

| option | why it lost |
| --- | --- |
| Keep the records if the new code can decode them, as 47b3386f1 did | No schema shows that an output or a field has moved between two stages. |
| Let them all go on | Nothing is lost, but a key never goes back to an older table, so a slower partition's backlog gets later rows. In `HeldThroughAChangeTest` a trip got rate 6 in place of 1. It remains as the last step, and is all that happens below level 4. |
| Let them go on without raising their keys' floors | Each lookup would be right, but a key would go back to an older table, and would take its records in another order than in calm. |
| Wait until no partition lags, and then stop | The workers hear of a stop at different times, and the table may change in between. |
| Log the limit with the stop | It would survive a move. But a savepoint of a running job logs nothing, and would need a second mechanism. It was added later for `take --stop`, which cannot begin again once a stage has stopped ([HL2](../bugs/bug-HL2-a-savepoint-with-held-records.md)). |
| **A limit that lapses like a pause, and a check of the checkpoints** | It was chosen. |

**How it works.** The leader asks all workers for the highest turn that they have given. The sources then take no record, step or poll that is due later, but go on sending marks. So later stages release what they hold by the ordinary rule, in its order among their timers. When all have passed that turn, the cut is made as before. A drain is called off if a stopped source's checkpoint lies beyond the turn.

Both rounds are first made with no limit. Otherwise every attempt would hold up the fast partitions for a timeout while one is hours behind.

**Wrong guesses.**
- We first put the limit where a partition finds its records' turns. A range whose next turn is unknown reports no progress, so nothing would have been released. The limit now comes after the turn is known.
- Progress alone cannot be the condition. With a quiet table, a partition in a backlog stays at the time of the last change until it has caught up. A range that has seen the turn's cut already, and holds nothing, now counts as past it.
- The table of a `join` cannot be limited. The join finishes its events only when that table has come past them, and the two would wait for each other.
- The model found no use for the flush until it also had a leader that skips the common turn.

**Cost.** A change of the graph waits while a partition is more than a timeout behind the others and a table has changed in between. A savepoint of such a job begins one timeout later. Both take four more round trips to the workers. An ordinary event costs one test of an empty list.

A change waits [even for a blocked partition](../bugs/bug-HL1-later-rows-after-a-change-of-the-graph.md). What remains is [HL2](../bugs/bug-HL2-a-savepoint-with-held-records.md).

## Other paths that were read for the same mistake
| path | finding |
| --- | --- |
| `--until` | It waited for held records, but not in a range whose code has lost its table. It does now. |
| A dropped stage | It is flushed like any other. |
| An export whose layout is changed to `checked` | The import refuses held records, so none is lost. Its message now says what to do. |
| The load of a join's table | The table's progress stays behind its held rows, and the join waits for that. |
| Trimming of the topics between stages | A held record's bytes are in the state, which is committed with its offset. |
| Mends, erasures, reads and scans | To them a held record is one that has yet to arrive. The offset that a read gives for such a stage is of the topic between stages, and counts the record as read. |
| Lag, and the offsets in the consumer group | They count a held record as read, as they do one that a join holds. `status` shows that the range waits for a table. |
