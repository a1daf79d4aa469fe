# I10. On Kafka 3.9 an output's lost tail could go unreported

**Open.** Rank 3, lost data. On Kafka 3.9, if an output's only copy loses its tail in the first seconds after a job has moved here from an earlier build, `status` may not report the results that are gone. Use Kafka 4.4, or give outputs three replicas.

## How it showed
Found during the fix of K51; whether by its developer or by a reviewer is not recorded.
It was found by reading, with the fix of [K51](bug-K51-kafka-3-9-and-lost-disks.md), and a real 3.9 broker confirms it.

## Cause
Such a broker can keep its leader epoch through a restart. A publisher's receipts were looked at only when the epoch had changed or the log was shorter, and a further receipt of the same epoch replaced an earlier one.

## Fix
While any broker that a process uses is older than Kafka 4.1, three rules hold.

- **Every receipt names a batch.** An `EndSearch` fetches the batch at the end that it found before it answers, and begins again if a socket was opened meanwhile. A renewal under a later leader keeps the batch.
  A stranger's batch that has no sequence is named by its checksum.
- **A receipt replaces another only within one visit**, which is a spell in which one process opened no socket to a broker. So commits and the control log keep both, whoever dies.
- **Whoever holds a receipt of another visit fetches its batch and compares it.** If it is there and another receipt reaches as far, it is dropped.

The loss is then reported as on 4.4, with the same way out.

**What it cost.** On 3.9, ten more bytes for a receipt, a few requests for each receipt after a new socket, and a few more for each search. `Receipt` gained a field, which older builds skip. On 4.4 nothing is stored or fetched.

A receipt that an earlier build made may name no batch, and gets one at the first survey. Nothing records what was there before that. As on 4.4, a batch that retention or compaction has removed proves nothing.

## Test
`UnseenRestartTest` has a crash right after a search, right after an election, and one after which the publisher writes once and dies. Eight of its nine cases were seen to fail with these rules taken out.
`LoneCopyIT.theReceiptOfASearchShowsALostTailOnKafka39` and `aLostTailIsSeenOnKafka39` cut the log of a real 3.9 broker. The first failed with the rules taken out.

## Attacked
The first fix doubted only the receipts that were held when a new socket was noticed, and only in memory. So it missed those that a controller took over from a dead worker afterwards, as after a crash of one machine with both on it.
A process that wrote to an old broker and never read from one did not know it for old. The rules above mend both.

No receipt was taken for lost while 3.9 compacted and then deleted a topic with tombstones and aborted transactions.

What is left is a receipt of an earlier build that names no batch, until its first survey. That has no test.
