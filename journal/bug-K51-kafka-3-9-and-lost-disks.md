# K51. On Kafka 3.9 an emptied voter cannot join, and a lone copy's lost tail cannot be seen

**Open.** Rank 3, lost data. On Kafka 3.9, an input whose only copy loses its tail in a crash has new records skipped unnoticed, and a broker with an empty disk cannot join the quorum by itself. Use Kafka 4.4, or give inputs three replicas.

## How it showed
It was found by reading, and a test on a real 3.9 broker confirms the lost tail: a reader that had read up to offset 5 is served the new records from 5 on, although the log was cut back to 2. `EmptiedVoterIT` skips itself on 3.9 because of the other half.

## Cause
A lone 3.9 broker can keep its leader epoch through a restart, and that epoch is all that tells a reader of a cut. Kafka 3.9 also cannot add a voter with a new disk to its quorum unasked.

## Fix
Nothing has been tried yet. Refuse an input with one replica there unless a flag allows it, and refuse to start a quorum of `tidewater broker`s on 3.9.

## Test
`LoneCopyIT.aLostTailIsSeenOnKafka39` is allowed to fail, and did. It depends on Kafka's timing, so it is not required to. The voter has no such test, since its only symptom is a wait that does not end.
