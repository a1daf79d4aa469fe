# KN6. With idleAfter, the events of a sender that cannot send become late

**Stated.** No reader can be right in every run, so [the guarantees](../../docs/guarantees.md#times-that-the-log-cannot-prove) state the rule. [The argument was checked](../decisions/what-the-job-cannot-know.md) by a reader who had not written it.

With `idleAfter`, a sender that is cut off, lacks its transaction coordinator, or takes over 45 s to reconnect looks idle, and its events go to the late topic. Choose an idle timeout above your senders' `delivery.timeout.ms`.

## How it showed
Found in an outside test. A transactional sender's coordinator was offline for 45 s, and 1,736 of 2,672 events were late.

## Cause
In one run a sender has nothing to send, and `idleAfter` must close the windows. In the other it cannot send, and they should stay open. The topic is well and empty in both.

## What was weighed
The job now heeds [every outage of the topic](bug-PC4-refused-writes-count-as-idleness.md). It could watch `__transaction_state` too, but it does not know its senders' transactional ids, or whether they have any.
Any coordinator's outage would then hold every job, and each would need the right to describe that topic. That has not been built. Nothing shows a sender that is cut off.

## Test
`TimeUnderFaultsTest.whatASenderCouldNotSendWhileItsTopicWasWellIsLateAfterTheIdleTimeout` asserts the rule, and that a longer timeout helps.

## After a move
At first every move and every gap between answers began the 45 s again, and `ALARMS` seed 275 had not closed its last window 60 s after the faults. Cutting a new owner's wait to 20 s failed `TimeUnderFaultsTest`. Now the 45 s count from a failed request, or from when a new owner is given the range. A mere gap between answers costs 20 s, as in d85756c7. So an outage that ends unseen, while a new owner waits for the old one, gets only those 20 s.
