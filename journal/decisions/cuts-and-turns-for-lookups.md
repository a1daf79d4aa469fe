# A broadcast lookup sees a recorded cut, and waits for its turn

A lookup in a backlog went by senders' timestamps ([the earlier decision](the-time-of-a-broadcast-lookup.md)). That missed changes when a clock went wrong ([BV6a](../bugs/bug-BV6a-a-wrong-clock-that-nobody-saw.md)).
It now sees the table's offsets at the end of its event's window. That cut travels with the record. [The protocol](../../docs/protocol/lookups.md) has the mechanism.

## Choices
| question | chosen | why not the other |
| --- | --- | --- |
| Behind a `keyBy` | A record with a new cut waits for all senders. | Exact rows, no going back and no waiting cannot all hold. `order-join` gives up the first. |
| Where it waits | In the join's cells, but in the order of turns and with a timer queue of its own. | The join's order is by arrival for each key, and two senders out of order under one key are the very problem. |
| A timer's cut | That of a step, which names no sender. | A cut for each sender would need a protocol for moves. |
| A function that fails on an old row | It is still tried on the latest table. | Nothing else lets a user mend a missing row. |

## A timer in a gap
In a gap nobody can know when the record that fired a timer was sent. So a timer either misses changes when a clock has gone slow, or sees later rows when all are sound.

| a timer sees | with a slow clock | with sound clocks |
| --- | --- | --- |
| the cut that the record's timestamp chooses, as in 952ee5601 | It misses a change that 9d552cb60 showed it ([TZ7](../bugs/bug-TZ7-a-timer-in-a-gap-misses-a-change.md)). | It has the rows of calm. |
| the cut at the gap's end. Chosen, since an upgrade must make no answer worse | It misses nothing. | It has later rows, but none later than in 9d552cb60. |

Feature level 4 takes the first row after all, since sound clocks and a stop are far more common ([AU1](../bugs/bug-AU1-windows-of-a-full-stop-get-later-rows.md)).

The step could simply have had that cut, and been due at the gap's end. That was not built: a stage behind a `keyBy` would hold a whole gap's results in its state.

## What was not deleted
The plan was to delete `LookupTime`, `ChangeTime`, `SteadySkew` and `LeastDelay`. They all remain, behind `StampRule`. A job at level 2 must keep its answers through an upgrade, and gaps and `order-join --by stamps` use the same rule.
With level 2, only the question about timestamps and the floors for level 2 can go. The rest can go if gaps give up the allowance for clocks that were wrong before. That would cost misses for such senders.

## Wrong guesses
- **"Progress and watermarks can be two records."** The model showed a receiver that released records ahead of their timers.
- **"A cut makes the table's own confirmation needless."** `BroadcastFaultsTest` then did not notice a purged table. So each read still costs that question.
- **"A new range's first cut is the present."** Workers that start late gave their whole backlog the latest table.
- **"Every record takes a turn."** A change of a join's table must not, since the join orders those.
- **"Any stop may release what is held."** That gave later rows. Only a stage that the new graph cannot run is flushed.
- **"A step can be added anywhere."** One below a watermark that had been sent made records late.
- **"A timer's step is enough."** A late event sets a timer in the past, whose step is older than the event. It missed changes in 6a13ac9c2, which broke PR86. The twins found it, though the trait was exempt.
- **"Every partition gets every mark."** One that is full goes without. A later watermark replaces a lost one, but not its steps, so a timer missed a change. Steps are now sent until a round has reached all partitions.
- **"Only idleness raises a watermark with no record."** So does the floor of an added source, which then got the present cut.

## On real processes
Two controllers and two workers shared four cores of a very busy machine. They had 200 events and 20 changes a second, and a `keyBy` before the lookup. A result is "later" if it saw a change that was sent over 0.4 s after its event's acknowledgement.

A job of 9d552cb60 with a join and a broadcast table was upgraded a node at a time, and then raised. Of 21,180 results none missed a change, went back, or was repeated. Both workers were killed three times:

| build | later results in the backlog |
| --- | --- |
| 9d552cb60 | 2,090 of 2,423 |
| this one at level 2 | 2,105 of 2,521 |
| this one at level 3 | 0 of 2,687 |

Each worker's restart during the upgrade gave about 24 later results. A restart within the old build was not tried. The join had an `order-join` answer until after the raise.
In a job with no join, a sender's clock fell 3 s behind during the outage. At level 3, none of 2,685 results missed a change or was later.

The median time from sending an event to reading its result, in two runs:

| table | level 2 | level 3 |
| --- | --- | --- |
| quiet | 31 and 41 ms | 57 and 60 ms |
| busy | 35 and 44 ms | 88 and 74 ms |

So a quiet table is not free, as was hoped. No record waits for its turn then. The first stage now [waits for Kafka to confirm the cut](a-wide-keyby.md#why-a-lookup-behind-a-keyby-costs-more-with-a-quiet-table), before the lookup's stage asks again.

## The model
`turns.pml` has moves, gaps and savepoints. It has 3.6 million states, and 13 safeguards that it fails without. It has no growth of an input, and no full partition.

The first test of the clamps of a timestamp to its gap passed without them. Its gap had no change in it, so both ends were one cut and no timestamp was used. `BroadcastClocksTest` now changes a row there, and catches the loss of each.
