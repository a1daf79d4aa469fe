# CT7b. A read of a re-keyed stage names another topic's offset

**Fixed.** A client that waited until the answer's offset had passed its record could get an answer that lacked the record.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. The job had one stage, JSON keys and event time. 90 of 100 such answers lacked the record. With text keys none did.

## Cause
A re-keyed stage reads an internal topic, which also carries watermarks, and `RangeCheckpoints.answer` gives its position there. Scans do the same, and so does `status` for a blocked record.

## Fix
Each record in the internal topic already says where its sender wrote it. A range notes the offset after the last one from each partition (`SentPosition`), and a read names that of the partition
in which its reader's spelling of the key lies, with the partition. One range reads each such partition and sends in order, so that offset is exact for every key of the range. From level 4 it is in commits and checkpoints.

| option | verdict |
| --- | --- |
| A cell in each key with its last record's place | A write for every event, and a cell that outlives the key's state and its erasure. |
| Ask the front, and wait until the stage has read all that it had sent | A read would wait for a backlog, and for ever at a blocked record. |
| Send the fronts' offsets as marks | A round grows with the square of the partitions, and a job without event time has none today. |
| Note them from the records | Chosen. |

## What it costs, and what it cannot say
Each event of such a stage has its sender's key hashed once more. Nothing was timed.

The offset is -1 while the range knows none: before its first record from that partition, after a restore or a reset, and while the key has a record that waits for its turn. It is also -1 after a move below level 4,
or if the range has heard from more than 64 partitions, which are not stored. The next record from that partition ends that. A record that the front sets aside never reaches the range, so only a later one passes it.
`status` and `skip-record` still name a blocked record by its place in the internal topic, with that topic's name.

## Test
`SentOffsetsTest`, and `TruthfulAnswersTest.alsoInARekeyedStage`.
