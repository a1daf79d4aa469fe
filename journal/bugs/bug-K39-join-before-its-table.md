# K39. A join did not wait for its table

**Fixed.** Rank 2, wrong answer.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
In a trial of 0.1, all 50,000 transactions of a backlog got no customer.

## Cause
The table and the stream are read by two stages, which send to the join's topic side by side. Nothing orders one after the other.

## Fix
In a new job, the stages that read a join's stream from Kafka process nothing until the control log says that they may. That includes a job from a savepoint or an import.
When such a stage first has input, `TableWaits` has each stage on the way from the table's topic to the join in turn read its input to the end, and publish its outputs. The rows are then in the join's topic
ahead of the stream's first record. An empty or idle table is at its end at once. While the table is blocked or slow, `status` says that the stream waits for it.

A stream that its own table is made from does not wait, and of two tables that are joined with each other only one does. `joinAsOf` needs no wait.

It costs a new job's first records about half a second, besides the time to load the table, and all other branches of that stream wait too. A stage's input in the layout has one more field, which an older
worker skips, and `status` has one more kind of wait. `Stage` has one more component, which `startingAfter` sets.

The stream waits only once, unless [its table loses input](bug-TK1-compacted-table.md). After that, a row and a record that are both on their way still race, as they do after an outage, and `join` is defined by what has arrived. `joinAsOf` has no race.
A table's rows that an operator holds back in event time are not waited for. A stream's stage that might have timers spent its wait too early, which is [TC4](bug-TC4-join-behind-a-function-does-not-wait.md).

## Test
`SilentMistakesTest.aJoinSeesTheRowsThatItsTableHadBeforeTheJobBegan` fails without the fix. `TableLoadTest`, in the simulator, has a table that takes two stages to make, with an outage of each topic on the way,
a move and a restart of every node.

## Attacked
These held, in `TableLoadTest`: a savepoint and a stop at a savepoint while the stream waited, a new job from that stop, and a compacted table that was written to without pause, with a gap after every row.

One did not. If the table's partition lost its tail after the leader had noted its end and before any range had read it, the stream waited until the topic grew back or the leader changed.
The leader now asks again every ten seconds, and keeps the lower end. `anEndThatTheTableHasSinceLostIsNotWaitedFor` fails without that.
