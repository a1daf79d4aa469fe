# H2. A held-back batch stays good for too long if a node and the journal's broker share a wrong clock

**Open.** Rank 3, wrong answer. If a worker's clock and that of the journal's broker are both over five minutes ahead of an output's broker, a batch that a cut holds back can arrive after `resume-output --skip` has given it up, or, if they are a day ahead and it is held for a day, be written twice. Keep the brokers' clocks in step, and before a skip make sure that the dead worker's machine is off.

## How it showed
In the simulator, a worker and the journal's broker were twenty minutes ahead, as if they shared a machine. The worker's batch was held in its socket, and an operator skipped it. It came after its successor's record.
The repeat is the same fault with the lead of [K29](bug-K29-a-brokers-wrong-clock.md), and was not run.

## Cause
Only its stamp stops a late batch, and a stamp is checked against two clocks. Neither is that of the output's broker, which judges it.

## Fix
None was found. These were weighed, and none was built:
- `message.timestamp.after.max.ms` is judged when the batch arrives, and by then the stamp is no longer ahead.
- A broker tells its time only in answer to a write. A real record cannot be the probe, since the probe can be held back too. A record of the job's own would reach consumers if the topic had just lost its limit.
- A longer wait for a skip covers a greater lead, but no wait covers every lead.

A third clock, such as the controller's, would help unless that shares the machine too. The direction is a write to a topic of the job's own that the output's broker leads.

## Test
`LateOutputTest.aSkippedRecordDoesNotComeLateThoughItsNodeSharedAWrongClockWithTheJournalsBroker` is expected to fail.
