# K24. A record that an operator skipped can still appear, out of order

**Open.** Rank 2, wrong answer. After `resume-output --skip`, a skipped record that a cut or a freeze held back can still arrive within five minutes, after newer results of its key. If a worker was cut off or frozen, let the output's `message.timestamp.before.max.ms` pass before you skip.

## How it showed
It was found by reading, and then staged in the simulator. A worker's batch was held in its socket. The finisher was in doubt and was told to skip, and 30 s later a successor published. When the cut healed, the old record came last.

## Cause
A skip waits 30 s for late batches, but a topic takes a batch until its stamp is older than the limit of [B3](bug-B3-held-back-batch.md), which is usually five minutes. The broker knows no sequence that would shut the batch out.

## Fix
The limit on old stamps has cut the window from any length to that limit. Nothing more has been built. The direction is for the finisher to read the topic's limit, and to wait until that long after the fence by the brokers' clocks.
A skip behind a dead worker would then take five minutes in place of 30 s, or up to six hours under an operator's own limit, so it needs a way for an operator to vouch that the machine is gone.

## Test
`LateOutputTest.aSkippedRecordThatACutHeldBackDoesNotComeAfterItsSuccessors` is expected to fail.
