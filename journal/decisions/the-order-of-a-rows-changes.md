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

A reset of the input, or another topic, begins a new *reading* of the table. Across two readings only windows count.

The last row has two exceptions. A change that is stamped before its own window does not lose by that to a sound one. And if a growth has moved one key, its earlier partition is read first. A timestamp overrules that only if a broker gave it, or it lies within its window.

## What we weighed
| option | why not |
| --- | --- |
| Marks and notes only for tables that are known to need them | Any topic can grow, and a change may be applied before the job has heard of that. |
| Offsets alone within a partition | A note lasts as long as its row. After a topic is created again, or loses its tail, new changes would have lower offsets and be dropped for good. We first put only the topic's id into the partition's name, and counted on a later window to cover the rest. That [was wrong](../bugs/bug-FR2-a-note-outlives-its-reading.md). |
| Timestamps for every moved key | One writer that backdates a correction across a growth is right today, and would become wrong in a load. |
| The growth's cut as a step of its own | It helps only in a gap that a controller saw part of. Windows cover the rest, and a load has no cut. |
| The partition in the mark's sorted bytes | Savepoints keep those as the keys of held records. So only envelopes and held events have the longer form. |

## What stays
In a gap, two changes that are both backdated go by their timestamps. After a restore, that gap begins at the last commit of the later one's partition, which may be old. So do two changes within 0.1 s whose senders' clocks differ by under 0.4 s.

Two writers that straddled a growth before the job was created are loaded in the order of the partitions, unless brokers stamp the topic. Their log looks just like that of one writer who backdates.

[CT2b](../bugs/bug-CT2b-as-of-tombstones-go-by-arrival.md) and [CT3b](../bugs/bug-CT3b-a-topic-joined-with-itself-keeps-no-order.md) are open. Their pages say why the short cures would do harm.

## The cost
Counted, and not timed: 32 bytes more for each change in the join's topic, a cell of 52 bytes for each row, and a timer for each deletion. Events cost no more.
