# K51. On Kafka 3.9 an emptied voter cannot join, and a lone copy's lost tail cannot be seen

**Fixed.** Rank 3, lost data.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
It was found by reading, and a test on a real 3.9 broker confirms the lost tail: a reader that had read up to offset 5 is served the new records from 5 on, although the log was cut back to 2. `EmptiedVoterIT` skips itself on 3.9 because of the other half.

## Cause
A lone 3.9 broker can keep its leader epoch through a restart, and that epoch is all that tells a reader of a cut. Kafka 3.9 also cannot add a voter with a new disk to its quorum unasked.

## Fix
**The lost tail.** A read from a broker that is older than Kafka 4.1 now carries a *seal*. That is a fingerprint of its last batch, made of the checksum and the base offset, and the number of a *visit*, which changes with each new socket to that broker.
The fingerprint is kept in the range's read ends, and so in commits, savepoints and exports. When a read is of another visit than the last, as it is for every new owner, the range first fetches its last batch again.
If another is there, or the log is shorter, and the leader is confirmed, the partition blocks just as for [K4](bug-K4-lost-input-tail.md), with the same way out. `copy-unread` makes the same check.

The check comes after the read and not before, since the broker may crash between the two. A batch that retention or compaction has removed or rewritten proves nothing, and the range goes on.

**The empty disk.** On 3.9 a `tidewater broker` among several voters refuses an empty disk, unless `--trust-empty-disk` vouches for it. A new cluster needs that option for its first start. Making the roll call work there would need
a vote that belongs to a disk, and Kafka's count of complete replicas, and 3.9 has neither by default. That broker runs only from the source tree, for tests.

**What it cost.** On 3.9, about ten more bytes for each range in a commit, and one fetch of a batch for each range after a move or a new connection. A new owner also reads again what it had read ahead before it started.
`ReadEnd` gained a field, which older builds skip. On 4.4 nothing is stored or fetched.

A checkpoint of an earlier build has no fingerprint until its range reads on. An output on such a broker is another matter: see [I10](bug-I10-lost-output-tail-on-kafka-3-9.md).

## Test
`RechecksTest` has a running range, a new owner, a restart that loses nothing, and a check that gets no answer. `LoneCopyIT.aLostTailIsSeenOnKafka39` shows on a real 3.9 broker that the visit changes and the check finds the loss.
It used to ask `readOn` alone, and was allowed to fail. `EmptiedVoter39IT` has the refusal and the way out.

A real job was run on a lone 3.9 broker too. A clean restart blocked nothing. Then its worker was paused while the broker was killed, cut back from 6 records to 2, and given 8 new ones under the same epoch.
The partition blocked, none of the new records was counted, and `status` named `reset-input`.

## Attacked
On a real 3.9 broker, about 80 fingerprints were taken on each of two topics with tombstones, compressed batches and aborted transactions, some in the middle of a batch. They were checked four times while compaction left 14 records of 192 offsets,
and while retention deleted everything. None gave a false loss.

On 4.4, a partition's only broker was killed and started at once, 15 times, with a producer trying every few milliseconds: with sessions of 3 and 9 s, and with its controller in another process. The first new batch always had a later leader epoch.
Kafka 4.1 to 4.3 were not run.

`EmptiedVoter39IT` fails with the refusal taken out.
