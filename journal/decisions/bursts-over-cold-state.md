# Bursts over cold state

## The problem
A meter that reconnects sends 28 old readings at once, and each reads two cold pages. Since [K42](../bugs/bug-K42-hang-on-old-state.md) a key's later events only peeked, and a job that
first reads a value loads nothing by that. So every miss was found at the head of its range, and stopped the range for a round trip. At 3 ms a range can take six such bursts a second.
In `bench moves-small`, 51,195 of 52,770 misses stopped a range, and a shrink added 7 s to p99.

The floor is one round trip for all the bursts that are waiting. Where a call reads next can depend on what it has just read, so in practice it is three or four.

## Options
1. **Run later calls on old state**, only to load pages (commit 6def2b38). A job may hang on state that it never has in its turn, so either a sound record is blocked or a real hang costs two restarts.
2. **Bring the key's whole map** when a second call misses (`BulkLoads`). We send pages and not compressed blocks: a map lies in several files and in the old owner's memory, and pages need no new message.
3. **Rehearse** each later call over the writes of those before it (`Rehearsal`). It sees the state of its turn, so a hang is blamed as before.

These are simulated times until the last result, in the setting of `BurstsTest`. A round trip takes 20 ms, and each key sends 30 events. A single event takes 56 ms.

| | 60 keys of 36 KB: ms, messages, MB | 10 keys of 1.2 MB: ms, messages, MB |
| --- | --- | --- |
| peeks alone | 24,140; 1,045; 0.5 | 6,580; 295; 0.1 |
| old state | 142; 26; 0.8 | **69**; 5; 0.1 |
| whole maps | 1,408; 68; 2.2 | 4,341; 195; 4.9 |
| rehearsals | 753; 125; 0.8 | 716; 63; 0.1 |
| whole maps and rehearsals | **101**; 13; 2.2 | 501; 42; 5.0 |

Whole maps alone still stop the range once for each key, because the second miss is found only at the head. Rehearsals alone let keys wait side by side, but each takes a round trip for every event.

On real processes, with `bench moves-small`. Each figure is one run on a busy machine, so only the counts and the large differences mean much.

| | p99 over the control, ms | misses |
| --- | --- | --- |
| peeks alone | 7,015 | 52,770 |
| old state | 726 | 57,133 |
| whole maps and rehearsals | 230; 20 on a later build | 4,871; 4,337 |
| the same, with the plain job | 124 | 6,385 |

## Decision
Whole maps and rehearsals. They keep PR58, and make a twelfth of the misses, each of which costs a parked call, a query and a read.

Old state wins for a short burst over a large map. There a key still takes a round trip for each event, though other keys wait at the same time. Such loads in bulk are wasted,
so a range keeps count of what they save, and nearly stops once it has lost 16 MiB. A long burst pays for a larger load, up to 16 MiB a key.

We did not load in bulk at a key's first miss. In a backlog every key has several events waiting, so a range would have fetched more the further it fell behind.

## Smaller changes
- Fetches to an old owner are 2 ms apart at least, and hold up to 256 queries. In `BurstsTest` that made 13 messages of 38.
- A peek used to park, which walks the stack for monitors, and then be unwound. That took 19% of the plain job's engine thread under bursts. It is now unwound at once, and a key stops peeking after four that load nothing.

## A planted bug that no longer bit
`take-a-stale-call` removed the check that a key has not changed since its call began. With rehearsals, over 800 seeds did not catch it. By our reading
the check has become a second guard, since only a key's next call runs in full. A scripted test now catches it. Another planted bug removes both guards, and seed 4 catches that.

Writing that test found a real bug. A rehearsal could begin from a peek that had ended without reading state, and so lack the earlier calls' writes.
Its outcome never counted, but a job could have hung on that state.
