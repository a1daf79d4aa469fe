# A join asks whether to go by timestamps or by arrival

An event that was held up and one from a slow clock look alike, and need opposite rows ([KN1](../bugs/bug-KN1-held-up-event-sees-a-later-row.md), [KN2](../bugs/bug-KN2-old-stamps-in-a-backlog.md)).

## The options
Only the last was built. The others were ruled out by argument.
- **Always go by timestamps.** An event from a slow clock then misses the change that it answers, [27 times in 60](joins-that-are-behind.md).
- **Require `LogAppendTime`.** That refuses jobs which work, and overwrites the times of `EventTime.ofRecords`.
- **Ask whenever a timestamp is old, or goes back in its partition.** Backfills, timers and several sound producers all do that.
- **Ask only if the two orders give this event different rows, and keep the answer with the stage.** A sound job is still asked once, when an event is first held up across a change of its row, unless [an outage of Kafka](../bugs/bug-PD2-broker-restart-stops-a-join.md) explains that. So the answer can be given in advance.

Replaced rows are kept for three minutes because a producer gives a record up after two by default.

## Wrong guesses
**"The join already has both rows."** It deleted the old one as soon as the stream's progress had passed the change, which is before a late event arrives.

**"Keeping rows for longer changes no answer."** The deletion was also the only durable record that the stream had passed a change. A new owner has no marks, and would have shown a backfill, or a window's result, a row of three minutes before.
The first sweep therefore still runs, and stores the timestamp up to which changes are past. It stores no time of the shared clock, since nodes that all restart forget that clock's leaps.

## Not modelled
`joins.pml` has sound clocks and no late deliveries, so it covers only undisputed changes. The seeded `JOINS` workloads also have sound senders. They run with each answer and with none, which shows that faults of the job raise no question. Disputes have scripted tests only.
