# PE1. A leader that was paused and replaced answered with an old plan

**Fixed.** After a pause, a leader answers operators only once a new record of its own has counted in the control log.

## How it showed
A tester stopped the leader, had its successor answer a `rescale`, sent the old leader a request for the status, and woke it. It answered with the earlier plan in three of six rounds, for up to 2.1 s.

## Cause
`DurableReplies` waited only for pending decisions. With none, it answered from memory. Refusals and dry runs did the same.

## Fix
`WakeCheck` notices that the loop has stood still for half a failure timeout, or that the machine was suspended. Answers then wait for the log, or are declined, and the client asks the next controller. After ten seconds the leader answers as it did before, so that an outage of Kafka does not hide the status.

Confirming every answer was not chosen, since there would be no status while Kafka is slow or down. So the check does not cover a leader that is cut off from Kafka, one whose two clocks both stood still, or the moment after a standby has taken over from a leader that is running.

**Cost.** One empty record after a pause, at any size of fleet. If Kafka is slow or down just then, operators wait for up to ten seconds.

## Test
`DeposedLeaderTest`.
