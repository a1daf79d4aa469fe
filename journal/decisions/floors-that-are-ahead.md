# A floor that is ahead stays its key's own

A key never goes back to an older broadcast table, so each key has a floor. A range told its last 4,096 keys apart, and a checkpoint none. That is harmless while calls come in the order of their cuts.
A retry, a backfill and a timer in a gap see further than their range has come, and an eviction or a kill gave that to every key ([OD8](../bugs/bug-OD8-one-missing-row-gives-all-keys-later-rows.md)).

## Options
| option | why, or why not |
| --- | --- |
| Evict the lowest floor and not the oldest | A kill still gives the highest to all. |
| A cell in the key's state | It has no limit, and is the only whole cure. But a stage with no timers can never delete it. A stateless job would keep a cell for every key of its backfill for good, and a stage that is not keyed has nowhere to put it. It would need level 4. It was not built. |
| Keep those floors apart, and list their hashes in each commit. Chosen | 47b3386f1 reads such a list as it reads a handover's. Only the flag that keeps them ahead under the next owner needs level 4. It leaves nothing behind. It has [a limit](../bugs/bug-OD8b-too-many-keys-ahead.md). |

## The rule
Each call has a cut *in order*: its record's, its step's or its poll's. What it sees beyond that is ahead. The key stops being ahead once a call in order has come as far.

## Cost
A commit grows by 5 bytes for each key that is ahead, and about 90 for each distinct floor among them. In calm there are none. Every key of a backfill is ahead while the table changes, and in a wide stage each commit of each range would list thousands. So only retries get room for 4,096, and all other calls for 256. These sizes are counted, not measured.
