# H21. A record was published twice after a leader came back in an unclean election

**Fixed.** Rank 3, wrong answer.

## How it showed
It was found by a reviewer, in an attack on [L5](bug-L5-outage-of-an-emptied-output.md), in the simulator. A request was held up on its way to a leader, which was replaced. The worker searched, and sent the batch to the new leader, with no answer either.
The first leader came back in an unclean election with a shorter log, and took the held request below the floor. Retention deleted the record and the broker forgot its producer. The worker then published it again.

## Cause
A floor holds across one election if all unanswered requests went to the floor's leader. Only the latest of them was checked, and a search had moved the floor to the second leader.

## Fix
The first unanswered request must have gone to the floor's leader too. Otherwise the output blocks, as L5 describes for two elections. No format changed.

## Test
`ReturningLeaderTest.aFloorDoesNotOutlastAnElectionIfARequestWentToAnEarlierLeader` has the dead letter twice without the fix.
