# A grown range takes its records in the order of their cuts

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
Only a range that has several sources, on the way to a lookup, pays anything. At first it also had to have timers and event time, which left [KN4g](../bugs/bug-KN4g-a-sender-that-lags-behind-a-growth.md). While its tables are quiet, no record waits. After a change, a record waits until the other sources have been read up to its arrival.
So an open transaction or an outage in an added partition now delays the home's events too. The range's watermark waited for those already. The cost in processor time was not measured.

So does a record whose time is in doubt, until it is answered for. Within a gap the home still goes first, since a timer there sees the gap's end anyway.

## Records that need a loan
A record that is larger than its source's share of memory is read with a loan from the worker's pool. At first the order left such a source out ([KN4c](../bugs/bug-KN4c-a-partition-that-stands-still.md)). Again only the last option was built.

| option | verdict |
| --- | --- |
| Read it, and keep it until its turn. | Ranges would hold every loan while they wait for records that need one. |
| Let one range have a loan for each of its sources. | That is 20 MiB for each partition that a growth has added. |
| Find its window by its offset, without reading it. | A read that stops before it tells neither its leader epoch nor, behind a gap, its offset. |
| Read it, keep its offset and epoch, and read it again once it has been promised its turn. | Chosen. No loan is held for a record that waits for another to be read. Such a range fetches each large record twice. |

## Wrong guesses
**"Records with one cut may go in any order."** The later of two could not pass its gate, so the home went first with a new cut, a second ahead of the other. The twins found that in 2 of 100 seeds.

**"A partition whose watermark refuses a record stands still in calm too, so there is no need to wait for it."** The rule also pauses for a moment in a backlog, to look ahead for a leap. The home then ran seven rounds ahead in `LookupsAfterAGrowthTest`.
It was wrong for a lasting stop too, since a job with a backlog asks about leaps that one which keeps up believes.
