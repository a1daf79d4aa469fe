# HL2. A savepoint can have records that wait for their turns

**Open.** It is what remains of the short counts in [OP1](bug-OP1-an-import-loses-held-records.md). A savepoint first brings all partitions to [a common turn](../decisions/a-common-turn-before-a-cut.md), so that no record is in flight. It does not if the job is below feature level 4, or a partition is blocked or more than a timeout behind. Records that wait for that partition are then in the savepoint's state.

Before the common turn, a test of 70efaf292 on real processes showed this with no partition behind (FT1): new code lost 44 results, and the way back wrote 40 twice. That script now passes.

It can also show in calm if a lookup follows a `join`, and the input of that join's table leads to a lookup as well. The common turn waits for the join's events, so it must leave that input running. No test has this shape.

After a long outage, [the wait behind an idle partition](bug-OD6-an-idle-table-gives-a-backlog-later-rows.md#cost) holds records too, though no input lags. An outside test of f60612478 met that wait after a plain rescale, which [no longer has it](bug-FL1b-a-move-waits-for-idleness.md) (FL2). The simulator then showed held records in a savepoint after an outage of a minute. A savepoint now gives up the common turn early only if a source lags or cannot read. Otherwise it tries for 90 s, which outlasts that wait unless `idleAfter` is longer. `SavepointAtACommonTurnTest.aSavepointOutwaitsAQuietPartitionAfterAnOutage` shows it.

Two more shapes were found in an outside test of 809701207, and are mended. `SavepointAtACommonTurnTest` has both.

- **The flow that looks up is the table of a `join`** (FC2). Each savepoint had 5 to 20 of these records. New code lost 20 results, and the way back wrote 10 twice. The common turn left every table's source running, as a drain needs. A savepoint keeps a join's events in its state, so it now limits that source too, unless a lookup follows the join.
- **The leader changes in `savepoint take --stop`** (FC5). The limit ended with the leader, so a second input ran on past the stopped one, and 168 such records were saved. The limit is now logged with the stop, before any stage stops, and binds every later owner. The test then showed that a new leader's first request can overtake its first assignment, which ends the attempt. So a savepoint goes without the common turn only after two failures in a row. With a partition far behind, it now begins two and a half timeouts late instead of one.

A source that moves during the cut loses the limit too. If its checkpoint lies beyond the turn and records are held, the cut is made again. A stop fails then, which takes a move just before the limit is logged.

## What is mended
A job that starts from the savepoint finishes those records, with the rows of their own time. New code that has moved an output between their sender and their stage would write it twice for them, or not at all. No schema shows such a move, and the old code is not at hand. So a start with other code than ran last is refused, and the refusal says to start with the old code, or to vouch with `--same-fields STAGE:held`. That covers every shape above, and every level. `HeldRecordsAndOtherCodeTest` shows it.

The savepoint's list of builds now ends with the one that ran last, so that going back to an earlier build counts as other code. 47b3386f1 did not keep that order. After an upgrade that was undone there, the start asks the wrong one of the two builds.

## What remains
The export's counts lack such records. An import does not know which code sent them, so it asks nothing, and moved outputs lose or repeat their results as before. An export has such records if it has the state `join.turns.records`. To avoid that, export a savepoint that was taken while no partition lagged.

| option | why it was not built |
| --- | --- |
| Let them go on, as a drain does | The slow partition's backlog would get later rows, even with unchanged code. |
| Wait for the slow partition | A job that is blocked or overloaded could then take no savepoint, just when it needs one most. |

**Test.** `HeldThroughAChangeTest.aSavepointDoesNotWaitLongAndTheJobGoesOn` is expected to fail.
