# CM1. After a move during a stall, results waited for a controller though Kafka and both workers were well

**Fixed.** Rank 3, outage.

## How it showed
Found in an outside test of d85756c7. An output's broker was down during a rescale, and then the controller died. When the broker was back, over 1,200 results of the moved ranges stayed unpublished until a controller started.

## Cause
An old owner told its successors of its progress only until its range was retired, only once, and never the owners after them. From then on only an assignment could end a hold.

## Fix
From feature level 2 an assignment names the term's **heirs**: all who have an epoch or pending outputs of the same keys. If the controller has not passed on the term's progress within a heartbeat, the term tells them itself, and repeats that. `holds.pml` has that step, zombies included.

Forwarding handovers along the chain fails if a worker in the middle has been dismissed.

**Cost.** A few addresses in the assignment of a term with pending outputs. With no controller, one small message to each heir a heartbeat; otherwise none.

## Test
`StalledPartitionTest.soDoLaterOwnersLongAfterTheirStateHasLanded`, with a planted bug.

`resultsThatAFencedSuccessorHadPublishedBeforeItsHoldAreNotSentAgain` relied on the planner's happening to move partition 0, and failed when the dice shifted. It now grows to so many workers that this partition must move. Its planted bug is still caught.
