# K24. A record that an operator skipped can still appear, out of order

**Fixed.** Rank 2, wrong answer.

## How it showed
It was found by reading, and then staged in the simulator. A worker's batch was held in its socket. The finisher was in doubt and was told to skip, and 30 s later a successor published. When the cut healed, the old record came last.

## Cause
A skip waits 30 s for late batches, but a topic takes a batch until its stamp is older than the limit of [B3](bug-B3-held-back-batch.md), which is usually five minutes. The broker knows no sequence that would shut the batch out.

## Fix
A skip, and a change of producer id, now wait until the topic refuses every stamp that an earlier publisher can have used. The finisher sees to it that the topic has a limit, reads it, and waits that long and a fifth more.
It reads the limit again every five seconds. An operator who knows that the machine is gone can therefore shorten the wait by lowering the limit, and needs no new option.
A worker that was alive, blocked, and had had no write go unanswered for as long still spares its finisher the wait.

It costs time. Behind a dead worker a skip takes six minutes in place of 30 s, and longer under an operator's own limit. `status` says how long, and what shortens it.
The margin covers brokers whose clocks differ by up to a fifth of the limit.

## Test
`LateOutputTest.aSkippedRecordThatACutHeldBackDoesNotComeAfterItsSuccessors`, which first showed the bug, and `aSkipWaitsOutTheTopicsLimitUnlessAnOperatorLowersIt`.
`RecreatedOutputIT` skips behind a dead worker on real brokers. Its output now has a limit of 25 s, so that the wait is the 30 s that it was.
