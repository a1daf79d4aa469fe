# TF1b, TF2b. A read names an offset of another partition, or of a deleted topic

**Fixed.** A client that waited until the answer's offset had passed its record could get an answer that lacked the record.

## How it showed
Both were found in an outside test of 00a6ff5ef, on real processes.

- **TF1b.** An input grew from two partitions to four. A record went to offset 0 of partition 3, and the answer had offset 350, which was partition 1's. 14 of 40 reads lacked their write, with any kind of key, for the rest of the job's life. 47b3386f1 names the same offset.
- **TF2b.** An input was created again and reset, while its re-keyed stage was behind its front. All later answers had the old topic's offset 3,250. It is a hole in the fix of [CT7b](bug-CT7b-a-read-names-another-topics-offset.md).

## Cause
A read named its range's place in the key's home partition, whatever other sources the range had gained. And `SentPosition` filed each record under the reading of the moment at which it passed, and not of the one in which it was sent.

## Fix
An answer names the partition to which a sender would write the key now, and the offset in that source. It names the partition in every stage that reads a user's topic, so a client can also tell that the job has yet to follow a growth. A re-keyed stage keeps one offset for each pair of a home and a source, since only such a pair is in order on the way there.

A record on the way to a re-keyed stage names the last reset of its partition, if there was one, and counts only while that is the latest. Those 8 bytes come last, where earlier releases do not look, so they need no feature level.

Letting a partition's newest record win in place of its highest would have been simpler. But the old offset would then stand until the client's own record arrived, which is just when it is read.

**TF7b.** At level 3, after a shrink in a backlog, a read had records beyond its offset. The keys that were ahead had no offsets of their own, and took those of the others. If an earlier owner has left none, a range now names none until it has passed its leads. `belowLevelFourKeysThatAreAheadAfterAMergeNameNoOffsetOfTheOthers` shows that.

Keys from a registry, and joins, still name an internal offset, which is [TF5b](bug-TF5b-registry-keys-name-an-internal-offset.md).

## Test
`SentOffsetsTest.anAnswerNamesTheKeysNewPartitionOnceTheTopicHasGrown` and `alsoIfTheStageIsThenFarBehindItsFront`.
