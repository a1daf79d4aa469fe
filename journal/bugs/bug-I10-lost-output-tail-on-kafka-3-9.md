# I10. On Kafka 3.9 an output's lost tail could go unreported

**Fixed.** Rank 3, lost data. On Kafka 3.9, `status` did not always report that an output's only copy had lost results. What could not be mended concerned only running jobs of builds before `f82a90be`, and [those are not taken over any more](#how-it-was-closed).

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

**A receipt that an earlier build made may name no batch.** It then shows a loss only while the log is shorter, and the job's own first results after the move used to hide that. So the first leader on such a broker now reads the open terms' journals, and finds the batch
of every such receipt there and in the control log (`EarlierReceipts`). Until that is logged, it admits no worker and closes no term, so nothing of this build can publish over them.

That costs a job on 3.9 one wait, at its first start on this build. If one of those journals or outputs is offline, the whole job waits for it. `status` says so, and `accept-loss` ends the wait. The control log has a new field, which an earlier build skips.

As on 4.4, a batch that retention or compaction has removed proves nothing.

## Test
`UnseenRestartTest` has a crash right after a search, right after an election, and one after which the publisher writes once and dies. Eight of its nine cases were seen to fail with these rules taken out.
`LoneCopyIT.theReceiptOfASearchShowsALostTailOnKafka39` and `aLostTailIsSeenOnKafka39` cut the log of a real 3.9 broker. The first failed with the rules taken out.

`EarlierReceiptsTest` moves a job here in the simulator. Its first two cases, with the receipt in the control log and in a journal, found a healthy job with a result missing until the job was made to wait.
On real processes, a job of the build before `d9ea1e57` was stopped, its lone 3.9 broker lost 40 results and kept its leader epoch, and the job was started again with input waiting. On `2c11d9d9` it was healthy. With the wait, `status` named the loss.

## Attacked
The first fix doubted only the receipts that were held when a new socket was noticed, and only in memory. So it missed those that a controller took over from a dead worker afterwards, as after a crash of one machine with both on it.
A process that wrote to an old broker and never read from one did not know it for old. The rules above mend both.

No receipt was taken for lost while 3.9 compacted and then deleted a topic with tombstones and aborted transactions.

## What is left cannot be fixed
Take two runs that end with the same output, in one leader epoch: a result at offset 0, and another writer's record at offset 1. In both, an earlier build has left a receipt that says only "this log had reached offset 2".

- In the first, the other writer's record came second, and a search then found that end. Nothing was lost.
- In the second, a result of the job lay at offset 1. The broker crashed and lost it, and the other writer's record took its place.

Once the term has ended and its journal is trimmed, the control log and the output are the same in both runs when this build first starts. So it must either report a loss in the first or miss the one in the second, and no wait helps, since it all happened before.
The same holds for the results of release 0.1, which made no receipts at all. `EarlierReceiptsTest.aStrangersRecordDoesNotHideALossFromBeforeTheFirstLook` stages the second run, and is expected to fail.

A new tester, on real processes, upgraded a job on three brokers of Kafka 3.9, and met no stall. Receipts that name no batch were not staged.

## How it was closed
Jobs of builds before `f82a90be` move by savepoint, and a job from a savepoint inherits no receipts. So `EarlierReceipts`, which stood before every join and every fence, was deleted with its six tests,
its field in the control log, and the reader of control format 6. A log that `f82a90be` wrote on Kafka 3.9 has that field in an otherwise empty `TailsLeft`, and readers skip it.
`OldSavepointsTest` checks that the control logs of `938f2d33` and `6bfbb9f` are refused with the way on.

Builds between `35e0f0c4` and `f82a90be` wrote the same format as `f82a90be`, so their logs cannot be told from its logs and are not refused. None of them was released.
