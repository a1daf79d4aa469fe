# A15. With idleAfter, an outage of Kafka made events late

**Fixed.** Rank 1, wrong answer.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested what a job's author relies on.
A broker was away for longer than the idle timeout. The worker was back before the sender, so the watermark leapt to the present, and 20 of 21 events that the sender had held back were late.
It was also reported as K8.

## Cause
The time in which Kafka could not be read counted as time in which the partition was quiet.

## Fix
The wait for idleness begins again after a read that failed, after a gap of a second more than usual between answers, and after a confirmation of the partition's end that failed or took a second.
It then lasts at least 20 s, even if some sender's records arrive meanwhile, since librdkafka pauses for up to 12 s between attempts to connect.

The time that an idle watermark follows is now the lower of the worker's and the brokers', so one broker whose clock is ahead does not move it either. That is the first half of K29.

It costs time: after such trouble an idle partition's windows close later, and while Kafka stays that slow they do not close.

It does not cover a sender that is cut off while the worker is not, or that takes longer to come back. That is what an idle timeout means. And if one sender's fresh events arrive before another's old ones, the log says that those are late, with or without `idleAfter`.

## Test
`TimeUnderFaultsTest.whatASenderHeldBackInAnOutageIsNotLate`, with an offline topic and with paused brokers. Both fail without the fix,
as does `aBrokersClockThatIsAheadMakesNoEventLate`. On real processes, neither first reproduction has a late event now.

## Attacked
The bug came back if the workers, or all nodes, restarted during the outage: the new owner had seen no trouble, waited only for the timeout, and made a held-back event late.

Now a new owner also waits the 20 s, unless the watermark that it inherits is within three seconds of where idleness would put it. So a planned move of a range that follows the clock costs no more than before.
After any other change of owner, an idle partition's windows close up to 20 s later. A range that has never had a watermark still waits only for the timeout.

`TimeUnderFaultsTest.whatASenderHeldBackIsNotLateAtAnOwnerThatSawNoOutage` fails without this, and `aPlannedMoveDoesNotLengthenTheWaitForIdleness` guards the cost.
