# The check of twins

## The problem
The simulator tried each feature alone, mostly under random faults. The wrong answers of d85756c7 needed no fault, only an operator that met a backlog, a restore or a change of the graph.

## The check
`simulate --job TWINS` draws up to four operators and 40 seconds of records. It runs them undisturbed, and again through a chain of disturbances. Both runs must equal a batch computation, and so each other.
The job may ask no question but `input-grew`, and is given no `order-join`. CI runs 40 seeds, at about 4 s of one core each.

A change of the graph must not change the right answers. So each job also echoes its input by a detour, which a change replaces with a join, a stage or nothing. A change may also rename the source.

## What it catches
On d85756c7, 26 of the first 50 seeds fail. That run renamed no source, since the build lacks `resume`. The seeds were matched to bugs by what they showed. `planted-bugs/twins.txt` puts each of these back by itself.

| bug | seeds | what they showed |
| --- | --- | --- |
| CH1 | 9, 32, 48 | one or two echoes were missing |
| BK1 | 22 | after a restore, an event had the row `p281` instead of `p12` |
| JB1 | 5, 34 | after a late start, `joinAsOf` found no row |
| JB5 | 19, 30 | an erasure kept a late record that it should have dropped |
| TW1 | 3, 8, 24 | `joinAsOf` passed on late records in another order |

Building it showed [TW1](../bugs/bug-TW1-late-records-behind-a-join-as-of.md), and its seeds found [TW3](../bugs/bug-TW3-lookups-before-the-first-worker.md).
Seed 237 fails: an upgrade asks for `--same-fields`, since two interval joins in a row read one topic ([PB4](../bugs/bug-PB4-swapped-sides-of-one-topic.md)), and the check gives no such option.

## What it leaves out
- A stream with late records does not grow, since its partitions decide which are late ([ER1](../bugs/bug-ER1-erasure-without-a-sound-mark.md)).
- Compaction and retention take only what the job has read. Every restore is from a stop, so nothing may repeat.
- Every timestamp is right. No job has `idleAfter` or processing time, and a broadcast table changes only after a quiet second.
- A window with updates ends its chain, and only its last value and revision are compared.
- Topics begin with one or two partitions.
