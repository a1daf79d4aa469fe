# Recording the order of the inputs

Controllers write the confirmed ends of the inputs to a topic ten times a second, and a range that is behind reads from there when each record arrived. [The protocol](../../docs/protocol/ticks.md) has the rules.

## The problem
Kafka keeps no order between topics. A job that kept up saw the order, and one that was behind inferred it from senders' timestamps. So a crash changed answers ([KN2a](../bugs/bug-KN2a-arrival-in-a-backlog.md), [KN1a](../bugs/bug-KN1a-delivery-later-than-rows-are-kept.md), and their kin for broadcast tables).
Each threshold that was added to improve the inference led to another bug.

## Options
A model in Python compared the rules on random schedules before anything was built. It is not in this repository.

| option | result |
| --- | --- |
| Ticks alone decide a join | With sound clocks, 6,662 of 46,071 events saw a change that was sent after them. |
| Timestamps decide inside each tick | With wrong clocks, 3,519 of 45,977 lookups missed a change. |
| Ask for the tables before the inputs | 4,883 lookups missed a change. `ticks.pml` and a planted bug now show the same. |
| Every record waits for its tick | About 60 ms more in calm, and no results without a controller. Not built. |
| A range goes by its own ends, and by ticks only if those leave over 0.4 s | Chosen. Calm is as before, and a backlog gets the windows of calm. |

## What the code needed beyond that model
Each of these mends one thing by itself.

| change | without it |
| --- | --- |
| A join's record carries its window and also when it was read | The event would wait only for its window. A change that was held up briefly, or any under `--by stamps`, would then count by luck. The window fits in the 24 bytes that the envelope had. |
| Ends have leader epochs | A tick covers a record that took the offset of a lost one, and its cut misses a change. |
| A standby asks the leader for the time | Its own time of day misdates its ticks, or moves the whole job's clock. |
| A tick holds the clock's lead over the brokers' time | A leap, or a suspended controller, misdates records by any amount. |
| A tick holds its controller's last trouble | What senders kept through a pause of a broker is a question in a backlog, though not in calm. |
| A new leader recalls the clock of the last tick | After all nodes restart, new changes are dated before the events that a join still holds. |
| Equal ticks are held back | An idle job writes 20 records a second for ever. |
| Ticks are found by bisection over offsets | A search by time would trust clocks. In a log of 80,000 ticks the first record takes under 30 reads, and each further 32 ticks take one. |
| A late change goes behind the versions that it is stamped before | The windows are right, but the rows that earlier arrivals need are gone. |

## Wrong guesses
- **A controller's monotonic clock is enough.** `JOINS` seed 22 suspended a standby for 2.7 s. Its next tick dated a record 1.1 s before it was sent, and an event missed a change. The brokers' time is also behind after a suspension, so the tick now goes by the machine's own time of day until an append has been answered.
- **The reader's word that a timestamp is early is enough.** `STOPPED_JOINS` seed 103 had a reader whose time of day was 0.6 s ahead. The join's node must now agree.
- **An earlier job's ticks are of no use.** Their windows are not, but a job from a savepoint inherits events with that job's clock (`STOPPED_JOINS` seed 100).
- **A controller that has just started should assume an outage of Kafka.** Held changes then counted for 10 s after each restart, and 7 of 32 seeds of the twins disagreed. A worker assumes none either.
- **The guesses can be deleted.** A job at level 2, and every gap, still needs all of the join's. The 0.1 s by which two prompt reads may differ stays for calm too: without it a held event would be a question where today it gets its row.

## Not done
Marks of progress do not rise with the ticks inside a backlog. A mark that a controller's clock had dated too late would free an event before its table was complete. So a join still holds a backlog's events until its table has caught up.
