# H1. A skipped record comes late if the journal's broker was a few minutes ahead

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a reviewer who attacked the fixes of [K24](bug-K24-skipped-record-comes-late.md) and [K29](bug-K29-a-brokers-wrong-clock.md).
In the simulator, the journal's broker was just under five minutes ahead, and a worker's batch was held in its socket. An operator skipped the record, and six minutes later a successor published. The old record then came last.

In a second run the broker was ten minutes ahead, and the worker's machine was suspended while it sent a batch with its own time. The worker took the refusal for proof that its own clock was wrong, and used the broker's from then on.

## Cause
[K29](bug-K29-a-brokers-wrong-clock.md) lets a stamp be ahead by the topic's limit, but [K24](bug-K24-skipped-record-comes-late.md) allowed for only a fifth of that. And a batch's age was taken from the monotonic clock, which stands still in a suspended machine.

## Fix
A skip, or a change of producer id, waits for the limit and for the greatest lead that a stamp can have. Behind a dead worker that costs ten minutes in place of six. A refusal proves nothing if the node's two clocks disagree on the batch's age.

## Test
`LateOutputTest.aSkippedRecordDoesNotComeLateThoughTheJournalsBrokerWasMinutesAhead` and `HeldBackOutputTest.aStampThatGrewOldInASuspendedMachineDoesNotProveABrokersWrongClockRight`. Both failed before.

## Attacked
Each half of the fix was taken out, and its test failed. The skipped record did not come late with the journal's broker ahead by 61, 150, 300, 300.5, 302, 310 or 590 s.
