# K24. A record that an operator skipped can still appear, out of order

**Fixed.** Rank 2, wrong answer.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
It was found by reading, and then staged in the simulator. A worker's batch was held in its socket. The finisher was in doubt and was told to skip, and 30 s later a successor published. When the cut healed, the old record came last.

## Cause
A skip waits 30 s for late batches, but a topic takes a batch until its stamp is older than the limit of [B3](bug-B3-held-back-batch.md), which is usually five minutes. The broker knows no sequence that would shut the batch out.

## Fix
A skip, and a change of producer id, now wait until the topic refuses every stamp that an earlier publisher can have used. The finisher sees to it that the topic has a limit, reads it, and waits twice that long.
It reads the limit again every five seconds. An operator who knows that the machine is gone can therefore shorten the wait by lowering the limit, and needs no new option.
A worker that was alive, blocked, and had had no write go unanswered for as long still spares its finisher the wait.

It costs time. Behind a dead worker a skip takes ten minutes in place of 30 s, and longer under an operator's own limit. `status` says how long, and what shortens it.
The margin covers brokers whose clocks differ by up to the limit.

## Test
`LateOutputTest.aSkippedRecordThatACutHeldBackDoesNotComeAfterItsSuccessors`, which first showed the bug, and `aSkipWaitsOutTheTopicsLimitUnlessAnOperatorLowersIt`.
`RecreatedOutputIT` skips behind a dead worker on real brokers. Its output now has a limit of 25 s, so that the wait is under a minute.

## Attacked
The wait was too short for a stamp that is ahead, which is [H1](bug-H1-skip-and-a-stamp-that-is-ahead.md), and [H2](bug-H2-node-and-broker-share-a-wrong-clock.md) is what is left of that.
`status` advised lowering the limit without saying that putting it back lets the late batch in again. It now says so, as the manual did. The job cannot stop an operator from raising it.
By reading, a new leader starts the whole wait again, and a worker is not silent while a write of its own may still arrive. With the wait cut back to 30 s, both of this page's simulated tests fail.
