# AU1b. In a gap, the timers of an input that has grown get later rows

**Fixed** from feature level 4. All clocks were right, and the job was healthy. It was what remained of [AU1](bug-AU1-windows-of-a-full-stop-get-later-rows.md).

## How it showed
The check of twins found it as soon as it no longer excused timers in a gap: `TWINS` seeds 23, 27 and 75, which all had a growth. So had seed 22, by a disturbance. On real processes, 266 of 540 windows had later rows after a stop of 25 s, and with the fix none has.

## Cause
A range of such an input reads several partitions. One partition's events ran ahead while the other held the watermark back, and a timer sees no less than its key's events have. That had two causes, and the first attempt (eb72ae808) failed because it mended only the first.

- `CutOrder` interleaves the partitions by their windows, and a whole gap was one window.
- A new partition's record may pass its `GenerationGate` only if it surely came before all that the old partition has left. In a gap nothing proves that.

## Fix
In a gap, `CutOrder` goes by the cuts that the timestamps have chosen. And a record need only precede the old partition's next record of a key that has moved, since no other key is in both. `MovedKeySearch` looks for that one in the queue, and then reads ahead until a tick or a confirmed end gives the proof.

| option | why it lost |
| --- | --- |
| Let timestamps open the gate | A key's events would change places if a clock went back, as in [FJ1](bug-FJ1-stamps-overrule-a-growth-in-a-gap.md). |
| Look only in the queue | The size of the backlog would decide the answer. |
| Hold the old partition's records in state until their turns | It needs a new format, and a write for each record of the gap. |

While a sender still uses the old number of partitions, the old partition goes first, as [the guarantees](../../docs/guarantees.md#the-order-of-two-topics) state.

If the input grows in the gap itself, the gap's earlier timers see the table of the new partition's first record. No system could do better. A growth at the gap's start leaves the same log, and a job that ran on would then have fired them at that very record. The guarantees state this too.

**Cost.** If the table changed in the gap, each range reads the gap's part of its old partitions twice. Nothing changes outside a gap.

## Test
`GapsInTheTicksTest.alsoIfTheInputGrows`, and `GrownInputInAGapTest` with three planted bugs. The twins now excuse later rows only for a call that lies in a gap, and before a growth in that gap.
