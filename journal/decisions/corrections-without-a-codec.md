# Corrections of records that have no codec

## The problem
A window [holds a late record](every-window-holds.md) until it has closed, and records from slower partitions pass it meanwhile. With no merge and no codec it had only its total, so its corrections showed later ones too
([KN12a](../bugs/bug-KN12a-corrections-that-show-later-records.md)).

An aggregate is a black box. If a window holds n records and m pass them, it must either store the records or add each of the m to n values. Only a stored record is linear.

## The options
The last two were built. The others were judged by reading the code.

| option | what it gains | why not |
| --- | --- | --- |
| Hold the stage's input before the chain | That record has a codec, and it is linear. | The sender's later records must wait behind it, and records that are on time do not say who sent them. The stage's other branches would wait for the slowest partition. What a timer emits has no input record. |
| Store the input, and replay it through the chain | The same. | An operator with state cannot be run twice, and a lookup would see a later row. |
| Snapshots, worked off over several calls | Each call is bounded. | The passing record must outlive its call, and it has no codec. The engine would have to commit part of a call and run it again. It is still quadratic. |
| A copy by reflection, and snapshots for what cannot be copied (ee20eb8de) | It is linear: 1,000 held and 1,000 passing records took under 40,000 additions, where snapshots take half a million. | It puts a second format into stored state, which a change of a class breaks, and Java's deserialization into workers. It needs the snapshots anyway, a test of each copy, and a threshold at which to drop them. |
| Snapshots for every record that has no codec | One mechanism, which needs only the aggregate's codec. | Chosen. |

`HeldSnapshots` lists a snapshot for each held record in the order of the turns, and adds a record to all that come after it. This replaced the snapshots that served only a key with one sender, and the test for whether one had been passed.

## What it costs
A record that passes nothing pays as before. These are single runs in the test kit on a busy machine, with a sum of longs, so they show only the size of the cost.

| held in one window | one passing record |
| --- | --- |
| 1,000 | 11 ms |
| 10,000 | 107 ms |
| 100,000 | 569 ms |
| 110,000 | passes the 8 MB of a call, and blocks |

The way on is a `merging(...)`, since each held record also has its own aggregate. `HeldCorrectionsTest.snapshotsThatPassTheLimitOfACallBlockUntilTheAggregateCanMerge` takes it. A codec helps only later windows, since it cannot bring back records that were not stored.

## A changed codec
The controller cannot refuse that upgrade beforehand, since no schema has these records and most jobs hold none. So `KeptRecords` stores the codec's format and fields with each record, and applies the rule for stored formats when it reads one, as
a range does for state that is not declared. New fields and a format in `olderFormats()` are read. Otherwise the range blocks, unless the record is its window's last, which the total serves.

ee20eb8de also kept snapshots beside the records while they took under 4 KiB, so that a small window outlasted any change. That was a threshold, and a busy window blocked all the same.

## What else blocks
After a growth that no controller saw, a moved key's next record pulls the key's held ones ahead. If another sender's record was to come before them, their snapshots have it already, and no value can be known. The call fails, and asks for a `merging(...)`. Before, the window took its total.

## Wrong guesses
**"A snapshot is what the record itself would give."** A job that keeps up adds a late record after those that passed it, and a snapshot has it before them. Both are ways in which the senders could have interleaved, so only an aggregate that cares about order can tell.

**"The order of the turns is that of the tickets."** A moved key's later record may wait for a lower watermark than its earlier ones. Sorting by generation first was wrong too, since it put other senders out of turn.
