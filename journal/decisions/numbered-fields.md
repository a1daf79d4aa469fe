# Numbered fields, and reading old savepoints

**The problem.** Release 0.1 wrote a record as its components in source order, and a sealed case as a hash of its class's name. A reviewer swapped
`offset` and `watermark` in `Checkpoint`. Every test passed, and an old savepoint was then read with the two exchanged, with no error. The guard was a
hash of each record's types, which a swap of two longs does not change, and no test held old bytes.

**The options.**
- Hash the names too. That catches the swap, but every new counter would still be a new format that no other build can read.
- Generated Protobuf. It needs a schema, and a converter for each of about 140 records.
- Numbers on the records that we have. We chose this: `@Field(3) long offset`, and `@Case(7)` on a record or a constant.

**The encoding.** A field is a tag, holding its number and wire type, and then its value. A nested record ends with a zero tag and has no length in front.
A length would mean measuring or moving a commit's payload once for each level. `Epoch`, `Term` and the like are `@Inline`, and are written as the bare value.

Protobuf gives every absent field a zero. We do not, because an offset or an epoch of 0 is a wrong answer that looks right. A field is required unless its
type or its annotation says otherwise. An unknown case or constant is an error for the same reason.

**The cost.** One thread encoded and decoded made-up values in a loop. Times are medians of three runs, old and new side by side on a heavily
loaded machine. Runs of one build differed by up to 70%, so only the heartbeat's decoding is clearly slower.

| | bytes before | after | encode before, µs | after | decode before, µs | after |
| --- | --- | --- | --- | --- | --- | --- |
| a commit of 8 sections and 8 batches, 100 B each | 1,849 | 1,956 | 3.0 | 3.4 | 2.1 | 2.1 |
| the same, 4 KiB each | 65,801 | 65,908 | 28 | 31 | 19 | 19 |
| a heartbeat with 8 ranges of 4 runs | 2,194 | 3,004 | 11 | 14 | 11 | 18 |
| a fetch of 16 keys | 350 | 481 | 1.8 | 2.5 | 1.7 | 2.4 |
| its answer, 200 B a key | 3,520 | 3,632 | 3.1 | 4.1 | 2.3 | 2.9 |

**Old savepoints.** The first idea was a frozen copy of 0.1's records, and code that converts them to today's. Everybody who added a field would have had to
edit that code. `ManifestV1` instead rewrites the old bytes as numbered fields, and names no record at all. A field that was added later is simply absent.

A real 0.1.0 cluster took a savepoint of a job with every kind of state, and then went on to give 707 more answers. Three workers of the new build, started from
that savepoint, gave the same 707, and the two builds' exports were the same byte for byte. `OldSavepointsTest` repeats the restore in memory.

**The swap, again.** Exchanging the two components along with their numbers now changes nothing: all golden bytes read as before. Exchanging the names
under the numbers fails `GoldenRecordsTest`, and `record-formats` refuses to record it. The golden files cannot see a caller that passes two
arguments in the wrong order, or a field that is given a new meaning under its old name. The old savepoint is there for that.
