# I3. A failover waits while the leading controller is cut off from an output's broker

**Open.** Rank 3, outage. If a worker dies around an election in its journal while the leading controller cannot reach the broker of an output, its ranges stay down for as long as that cut lasts, although a standby can reach it. When `status` says that a failover waits for an output that is online, stop the leading controller.

## How it showed
It was found in an attack on [G6](bug-G6-offline-output-and-a-lost-journal-tail.md), in the simulator. The job gave no result in five minutes of the cut. Once the leader was killed, the standby finished the failover, and the counts were right.

## Cause
After such an election the failover must hear from every output, and only the leader asks. It keeps the lead, since it reaches the control log and the workers.

## Fix
Nothing has been tried. A leader that has waited long for an output could let a standby claim, as one does that [cannot reach its workers](bug-F5-leader-that-cannot-reach-workers.md).

## Test
`CutOffLeaderTest.afterAnElectionInTheJournalTheStandbyReplacesIt`. Its neighbour shows that the same cut with no election holds nothing up.
