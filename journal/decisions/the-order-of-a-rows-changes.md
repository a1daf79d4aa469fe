# The order of a row's changes

## The problem
A plain `join` took the last change that reached it for the row, unless the table's keys had several spellings. That is Kafka's order only while all of a row's changes come through one range. An outside test of 47b3386f1 showed stale and lost rows behind a `keyBy` ([OD1b](../bugs/bug-OD1b-a-rekeyed-table-keeps-a-stale-row.md)), after a growth ([OD2](../bugs/bug-OD2-two-writers-leave-a-stale-row.md)), and in one partition ([CT1b](../bugs/bug-CT1b-a-respelt-row-is-lost.md)).

## The rule
From feature level 4, a change's mark names its partition, and each row has a note of its last change. That holds for every table with no state before it. A change is overtaken by the noted one as follows.

| the two changes | go by |
| --- | --- |
| one partition, one sender's key | their arrival at the join, which is the log's order |
| one partition, two keys | their offsets |
| two partitions, windows apart | their windows |
| two partitions, windows that overlap | their timestamps. If those are equal, a deletion comes first, and otherwise their arrival decides |

Across two topics only windows count. So they do within one partition across a reset that has rewound the input.

The last row has two exceptions. If just one change is stamped before its own window, the ends of the windows decide, unless both lie in one gap or one tick ([FC4](../bugs/bug-FC4-a-backdated-change-wins-if-it-is-read-last.md)). And if a growth has moved one key, its earlier partition is read first. A timestamp overrules that only if it differs, the two changes are not of one producer, and a broker gave it or it lies within its window.

## What we weighed
| option | why not |
| --- | --- |
| Marks and notes only for tables that are known to need them | Any topic can grow, and a change may be applied before the job has heard of that. |
| Offsets alone within a partition | A note lasts as long as its row. After a topic is created again, or loses its tail, new changes would have lower offsets and be dropped for good. We first put only the topic's id into the partition's name, and counted on a later window to cover the rest. That [was wrong](../bugs/bug-FR2-a-note-outlives-its-reading.md). |
| Timestamps for every moved key | One writer that backdates a correction across a growth is right today, and would become wrong in a load. |
| The growth's cut as a step of its own | It helps only in a gap that a controller saw part of. Windows cover the rest, and a load has no cut. |
| The partition in the mark's sorted bytes | Savepoints keep those as the keys of held records. So only envelopes and held events have the longer form. |

## What stays
In a gap, and within one tick of a backlog, backdated changes go by their timestamps. So do two changes within 0.1 s whose senders' clocks differ by under 0.4 s.

If a topic grows in a gap, and one writer's timestamps go back across the growth but stay within the gap, its earlier change wins unless both have one producer id ([FJ1](../bugs/bug-FJ1-stamps-overrule-a-growth-in-a-gap.md)). Its log looks just like that of two sound writers. An outside test showed that for joins of tables and rankings, which had been right there. It also showed a tombstone that lost a tie with its own key's row, which is mended.

After a restore, a gap begins at the last commit of its partition, which may be old. An outside test showed that two backdated changes then went by their timestamps, though the first was in the savepoint. One that was seen to arrive now comes before one that was found much later.

Two writers that straddled a growth before the job was created are loaded in the order of the partitions, unless brokers stamp the topic. Their log looks just like that of one writer who backdates.

## The cost
Counted, and not timed: 36 bytes more for each change in the join's topic, a cell of 56 bytes for each row, and a timer for each deletion. Events cost no more.

## The other operators
Joins of two tables and rankings ([OD1c](../bugs/bug-OD1c-table-operators-keep-a-stale-row.md)), `joinAsOf` ([CT2b](../bugs/bug-CT2b-as-of-tombstones-go-by-arrival.md)) and a topic's join with itself ([CT3b](../bugs/bug-CT3b-a-topic-joined-with-itself-keeps-no-order.md)) use the same rule.

The first two kinds keep notes through `RowChange`. A note of a deletion, and every note of `joinAsOf`, goes once the senders' progress has passed it. Its timer goes by the time of day and only looks at that progress, since these stages have other timers that must not wait for it.

| option | why not |
| --- | --- |
| Timestamps alone, with no windows or ticks | A backdated correction is right today in a job that keeps up, and would lose. |
| Holding every change until the progress has passed it | A first load would go through state, and `joinAsOf` would have to hold its own watermark back. Only the join with itself does this, since its events need the order too. |
| For `joinAsOf`, placing all following changes again | One call could then write a busy key's whole backlog. Only those of one instant are placed again. |
| For the join with itself, the history of an ordinary `join` | That has one entry for each millisecond, and asks about timestamps. A job with one spelling is exact today, and asks nothing. |

**What stays.** In `joinAsOf`, a tombstone cannot undo a row that has taken effect before it arrives. That matters only if the row was written again with a time that is both late and older than the deleted row's. A table's `to(output)` and `changes()` have no stage of their own, so they pass changes on as they are read.

**The cost,** counted and not timed. These jobs get a topic of ticks, and rounds of progress marks. Each record on the way to such a stage has 24 bytes more, a change 60, and each row a note of 49 bytes. For `joinAsOf` that concerns only a table with a time field and keys that have spellings. It writes two notes for each change, and reads all of a key's notes for one that was overtaken.

A join with itself whose keys have spellings now waits like any other `join`: for one round of marks in calm, and in state through a backlog or a first load. A change of the graph that replaces it needs a moment in which its topic is quiet.
