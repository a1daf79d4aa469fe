# KN12. Some results depend on timing

**Fixed.** At feature level 3, the log alone decides whether a late record is in a window's closing result or in a correction. What idleness does to a table's late change is still open, as [KN12b](bug-KN12b-timing-decides-who-sees-a-late-change.md).

Listed in an outside reading of d85756c7. All three of its parts have since been reproduced.

## An idle job's reads showed expired state: fixed
An idle job sent marks to a later stage once a minute, unless a timer waited. A map's sweep can be due long after an entry has expired, so reads showed the entry meanwhile.
A stage with a time to live in event time now asks for every mark while it has any timer. `ExpiredReadsTest.norDoesOneInALaterStageOfAnIdleJob` fails without that.

**Cost.** If its watermarks move while it is idle, such a job sends as many marks as a busy one. No message is added, and outputs get none.

## A window's kind of result: fixed
Behind a `keyBy` the window went by its own stage's watermark, which is lower while another partition is behind. It now holds a record that was late for it at the source
until it has closed. See [the decision](../decisions/late-records-take-turns.md).

That first fix left out aggregates with no `merging`, and windows behind a `keyBy` and another operator with state. [They now hold records too](../decisions/every-window-holds.md). Two more cases showed on the way.
- A window gave its correction the turn of its own stage's watermark, so timing decided what a second window made of it.
- After a growth, a moved key's late record pulled the key's held ones into the closing result, although it had to wait itself.

`LateTurnsTest` fails without the fix. `HeldCorrectionsTest` has graph changes and a rise of the level, `HeldCorrectionsAfterAGrowthTest` has growths, and `SkipsInOperatorsTest` has skips.

## A late change of a table that may go idle: a choice
The join dates such a change back for all the records that it still holds. A job that keeps up has joined some of those before the change was sent, so the only answer that is the same in every run is that none sees it.

We tried that. It gave equal answers, but two of the three right prices in `TariffsTest.aBackfillFindsEveryVersionOfASnapshotInKeyOrder` became "none": a snapshot that is written after the job began is late as a whole.
So the attempt was undone.

We then tried dating a change back only once idleness had moved a watermark. The trial kept that fact in memory, where no crash of the test kit could lose it, in place of a new field of checkpoints.
It too gave equal answers, and lost the same two prices, in calm as well as with moves or crashes. The snapshot's rows are late because of the rows before them, and idleness has no part in that. So it was undone as well.

**Two runs look alike.** A record of the time 50 has no row, and both watermarks have passed 50. In one run no row ever comes, and the join must give "none". In the other, the rest of a snapshot is sent a moment later, with a row of the time 10.
A job that keeps up has read the same in both, so it gives "none" in both. A job that is behind can agree with it only by ignoring a row that it has, which makes today's right backfills wrong.

So the rule stays, for jobs that ask for idleness. `LateTurnsTest.aLateChangeOfATableThatMayGoIdleCountsForTheRecordsThatTheJoinStillHolds` asserts it.
