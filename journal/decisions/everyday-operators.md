# Everyday operators

## The problem
A billing team had to write deduplication, outer joins, joins of tables and rankings by hand. Its join by foreign key took 104 lines, and blocked its range when one price reached 500,000 rows. Its top ten was wrong after a refund.
A sliding window merged all its panes for each result, and a hot customer's invoice received every record.

## Deduplication
It is a state with a time to live, and nothing more, so expiry, lateness, reads, mends and erasure are those that exist. In event time it demands a late topic, since an event beyond the allowed lateness could find its id deleted.
In processing time a long stop forgets ids while their repeats wait in the backlog. Timers that wait for input would mend that, but need a second kind of expiry. The manual says so instead.

## Outer interval joins
| option | why it won or lost |
| --- | --- |
| A flag in each kept record | It changes a stored format, and rewrites a record at its first match. |
| At the deadline, look for partners again | The other side must then be kept for longer. |
| **A map of the records without a partner so far** | The inner join's state stays as it is. A partner deletes a stretch of the map. |

Each such record has its own timer, which names its place. One timer for an instant would need pages, and a search to skip one record.
Its result has the deadline's time, and not the record's own as in Kafka Streams and Flink, because the watermark has passed that.

## Joins of tables
Kafka Streams checks each answer of a foreign key against the row, in a state that two steps share. Our graphs have no cycles. The hand-written join numbered a row's versions instead, and those numbers must outlive a deleted row for ever.
We send the row straight to the last stage, which keeps a copy of the right row from each foreign key until that lets it go. A deleted row leaves nothing, and a change that keeps its foreign key never visits the hot key. The price is a copy for each left row.

A stream cannot be joined with a joined table. In a backlog a joined row mixes an old side with a new one, so it is the row of no time.

The engine needed one thing. An upgrade must refuse a new join whose table has been read already, and it knew only the tables of stream joins.

**Not built:** ordering the spellings of one key. A plain `join` does that inside the engine, with times of arrival that other stages do not get.

## Against Kafka Streams
`SameJoinsTest` sends 250 random records through both, for eight joins and six seeds. Tables go through the same rows. The first runs differed, for two reasons:
- Our test wrote to an `upserts` output, which leaves results out. That was the test's fault, and the twins had it too.
- Kafka Streams 4.4 calls an out-of-order record alone at once if its window has ended, whatever the grace, and may pair it afterwards. The test drops exactly those results.

## Rankings
All rows stay, sorted by score. The last place of the latest result is stored, so a change below it reads no list.

## Long sliding windows
| option | why it won or lost |
| --- | --- |
| Two stacks | Each result takes three merges, but a flip rewrites a whole window, which needs pages. |
| Subtracting the pane that leaves | Sketches and maximums cannot. |
| **Aligned spans, stored when first needed** | They only save work, so old state needs no conversion, and a call may leave one out. |

A new declared state would have made old and new builds refuse each other, and an undeclared one would outlive an older build's erasure. So spans lie among the panes, under keys that no time has. An import drops them, since its panes may have been edited.

## Combining with updates
Only records that bring nothing beside their time and value are combined. A late record needs its mark, and one on its way to a join needs its time of arrival. A running aggregate must ask with `combined()`, since it then leaves results out.

## Figures
These are single runs of real processes, with two workers and cold JVMs, on a machine whose load was about 100 on 32 cores. Every answer was checked. They show sizes, and are no comparison of builds.

| seconds | 10,000 rows | a million |
| --- | ---: | ---: |
| deduplication | 0.9 | not run |
| full outer interval join | 2.5 | not run |
| join by foreign key, loading | 1.7 | 33 |
| one price that reaches 97% of the rows | 0.6 | 5.7 |

On quiet cores, 19,200 results of a rolling 30-day count took 1.0 s, as did those of one day. They had taken 12.1 and 1.4 s on two busy cores. A day of 512 KiB bitmaps gave all its 297 results, where it had blocked after 255.
The join by key, the rankings and the gain of combining have not been timed.

## Open
We expected a range's other keys to go on between the pages of one change. A test with 5,000 rows showed that they do not: a timer that is due when it is set goes before the range's next event, whatever its key.
The range is not blocked, but it waits for those seconds, and the manual says so. A timer a millisecond ahead would let events in, but neither the test kit nor `--until` waits for one. The cure is for the engine to take such timers and other keys' events in turn.
