# A timer in processing time sees no more than its range has reached

## The problem
A key never goes back to an older broadcast table. So a call that sees a table too early takes its key's waiting records along. Timers in processing time [did that](../bugs/bug-KN4f-timers-in-processing-time.md), after five bugs of the same kind for other calls.
The rule that ends the kind is: **no call has a cut until every call of its range with an earlier cut has been made.** We listed the calls to see which broke it.

| call | its turn |
| --- | --- |
| an event of a job's input | that of its window |
| an event behind a `keyBy` | its sender's, for which it may wait in state |
| an event that a join has held | the one that it had on arrival |
| a timer in event time | its step's, and at least its setter's |
| a job's own timer in processing time | It had none. Now it waits for a poll that began after its time, and has at most that cut. |
| an early result, a timer that was due when set, a clean-up | They had none. Now they have at most the last poll or record that the range has reached, and wait for nothing. |
| a read, a mend, a change of a join's table | None. They cannot look at a table. |

## The design
A range with such timers polls the tables' ends on each tick, and when a job's timer falls due. A poll waits until the range's progress has passed it, by the test that a record behind a `keyBy` must pass. [The protocol](../../docs/protocol/lookups.md#timers-in-processing-time-have-the-cut-of-a-poll) has the rest.
First and later stages, and grown ranges, all use that one mechanism.

## Options
Only the last was built. The others lost by argument.

| option | verdict |
| --- | --- |
| Give the timer its key's last cut. | With no events, a timer would never see a change. |
| Give it the next record's cut, or stop the range until a poll is confirmed. | Behind a `keyBy`, the marks that confirm it lie behind the records that the timer stops. |
| Take the cut from the worker's copy, with no poll. | A worker that was paused has an old copy, and cannot tell. |
| Hold only what the timer emits, in the later stage. | It leaves a lookup in the timer's own stage. |
| Poll, and let the poll take its turn. | Chosen. |

## What it costs
A worker with such timers asks for the tables' ends once a tick, even while it is idle. Each change of a table costs a round of marks, as it does when events flow. We did not measure either.
An early result in calm may lack the changes of the last tick and round. A job's own timer lacks none, and waits a round longer after a change.
If its input is held up, or a table does not answer, it waits. It did so for 30 s at most, until [that patience was deleted](only-evidence-moves-the-input-clock.md).

## Wrong guesses
- **"An overdue timer may as well see the present."** It is simpler, but `BroadcastBacklogTest` rightly expects the row of calm after an outage. The poll is therefore only the most that the timer sees, and timestamps choose as in a gap.
- **"`watermarkWithNoCut` can go."** An event of a backfill, or one whose table did not answer, still has no cut. A timer that it sets in the past must not see less than it did.
- **"Behind a `keyBy`, what one call has reached, all keys have."** Not after a merge of ranges, of which one was ahead. Its overdue timers gave their floor to the other's keys. Seed 4 of the twins' `ALARMS_BEFORE_A_LOOKUP` showed that, as the only one of the first 40. Such a floor now stays with its slice. The seed drew differently within the hour, so `BroadcastTimersTest` stages the case.
- **"Each timer shape of `BroadcastTurnsTest` will show the bug."** Three of the six passed their first seed on the old code, so `BroadcastTimersTest` stages each form.
