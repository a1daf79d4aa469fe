# Corrections of records that have no codec

## The problem
A window [holds a late record](every-window-holds.md) until it has closed, and records from slower partitions pass it meanwhile. With no merge and no codec it had only its total, so its corrections showed later ones too
([KN12a](../bugs/bug-KN12a-corrections-that-show-later-records.md)).

An aggregate is a black box. If a window holds n records and m pass them, it must either store the records or add each of the m to n values. Only a stored record is linear.

## The options
Only the last was built. The others were judged by reading the code.

| option | what it gains | why not |
| --- | --- | --- |
| Hold the stage's input before the chain | That record has a codec, and it is linear. | The sender's later records must wait behind it, and records that are on time do not say who sent them. The stage's other branches would wait for the slowest partition. What a timer emits has no input record. After a change of the codec it would lose records, and not just corrections. |
| Store the input, and replay it through the chain | The same. | An operator with state cannot be run twice, and a lookup would see a later row. |
| Snapshots alone | They need only the aggregate's codec, which upgrades check. | One call writes them all, so a busy key passes the limit of 8 MB. With 1,000 held and 1,000 passing records it is half a million additions. |
| Snapshots, worked off over several calls | Each call is bounded. | The passing record must outlive its call, and it has no codec. The engine would have to commit part of a call and run it again. It is still quadratic. |
| A copy by reflection alone | It is linear, and only the window changes. | A lambda cannot be copied, and a program that has one in its records would block. An upgrade may remove the class. |
| A copy, and snapshots where that may not do | Each covers what the other cannot. | Chosen. |

## How the two share the work
`KeptRecords` writes a record with its codec, or else has `ObjectCopies` copy it. A copy counts only if it can be read back and gives the same aggregate as the record. That finds a function which compares by identity.

`HeldSnapshots` lists a snapshot for each held record in the order of the turns, and adds a record to all that come after it. This replaced the snapshots that served only a key with one sender.
A window that has kept all its records drops its snapshots once they take 4 KiB. That number bounds a cost, and decides no answer.
`LateTurnsTest` holds 1,000 held and 1,000 passing records to fewer than 20 additions each. Nothing was timed.

The record is preferred to its snapshot, since a job that keeps up adds it after those that passed it, and a snapshot has it before them. For an aggregate that cares about order, both are ways in which the senders could have interleaved.
The snapshot is preferred if the record no longer gives the aggregate that it gave when it came, since an upgrade has then changed what it means.

## Where the call fails
The total was the fallback for everything, and it was wrong. Now the range blocks, and the error names the ways on. In each of these cases the window had given wrong corrections, or would have.
- A window has dropped its snapshots and holds several records, and an upgrade leaves no code that reads them. Declared state refuses such an upgrade beforehand, but no schema has these records.
- A window has dropped its snapshots, and then holds a record that cannot be copied, which is not its last.
- After a growth, a record that cannot be copied gets its turn ahead of another sender's, which its snapshot has already.
- A window holds so many records that cannot be copied that their snapshots pass a call's limit.

## Wrong guesses
**"Snapshots are exact."** They are only for an aggregate that does not care about order.

**"The order of the turns is that of the tickets."** A moved key's later record may wait for a lower watermark, and then pulls the earlier ones ahead. So the list goes by generation first.
