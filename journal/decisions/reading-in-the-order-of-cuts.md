# A grown range with timers takes its records in the order of their cuts

After a growth, a range reads several partitions. To keep each key's order, it took an added partition's record only once its home had reached an end that was confirmed afterwards. In a backlog, that is the whole home.
Its watermark stood still meanwhile, so a key's events ran seconds ahead of its timers. If both lead to a broadcast lookup, the timers then saw the events' tables ([KN4b](../bugs/bug-KN4b-timer-in-a-backlog.md)).
The twins showed that in 11 of 16 seeds. [The protocol](../../docs/protocol/lookups.md#an-input-that-has-grown) has the mechanism.

## Options
Only the last was built. The others lost by argument.

| option | verdict |
| --- | --- |
| Give the timer its own cut, and let the key go back. | It breaks a promise. |
| Hold the home's events in their keys' state, as behind a `keyBy`. | An input's record would lose its offset, by which it is skipped or rejected. A whole backlog would go through the state. |
| Let a record pass if its window ends before the home's next one begins. | Two controllers' clocks would decide a key's order. |
| Scan the home for records of keys that have moved. | It reads a backlog twice, and still takes the home first up to the last such record. |
| Read the gate's proof from the ticks. | Chosen. One controller finds the record, and later finds that the home lacks its next. Each tick names its writer for that, in about 15 bytes. |

Records are ordered by their cuts, and not by their windows' times. A leap of the clock widens a window by minutes, and leaves its cut alone.

## Cost
Only a range that has timers, event time and several sources, on the way to a lookup, pays anything. While its tables are quiet, no record waits. After a change, a record waits until the other sources have been read up to its arrival.
So an open transaction or an outage in an added partition now delays the home's events too. The range's watermark waited for those already. The cost in processor time was not measured.

## Where the home still goes first
- Within a gap, where a timer sees the gap's end anyway.
- While an added partition stands before a record whose time is in doubt, as it does in a job that keeps up.
- While it stands before a record that is larger than its share of the input's memory. That is read only once the home has caught up, since a range that held it could keep others from theirs.

## Wrong guesses
**"Records with one cut may go in any order."** The later of two could not pass its gate, so the home went first with a new cut, a second ahead of the other. The twins found that in 2 of 100 seeds.

**"A partition whose watermark refuses a record stands still in calm too, so there is no need to wait for it."** The rule also pauses for a moment in a backlog, to look ahead for a leap. The home then ran seven rounds ahead in `LookupsAfterAGrowthTest`.
