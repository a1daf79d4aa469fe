# Y2. A leader that was cut off with only dead workers kept the lead

**Fixed.** Rank 3, outage.

## How it showed
It was found by a reviewer, in an attack on [F5](bug-F5-leader-that-cannot-reach-workers.md), in the simulator. A cut left the leader with most workers, and the standby with one. Then the leader's workers died.
No range gave results for as long as the cut lasted, although the standby and its worker could have run the job. Two workers in two racks are enough for that.

## Cause
A leader that hears nobody fences nobody, so the last of its dead workers stayed a member. The standby counted that silent member for the leader, and one worker does not outnumber one.

## Fix
Each record of the leader says whether it hears no worker at all. While that is so, a standby needs only one unanswered worker that it can reach. Its patience is the same.

It adds a flag to the control log's batches, which an older standby ignores and an older leader never sets. It only decides when to claim, so no answer depends on it.

## Test
`SickMembersTest.aStandbyTakesOverFromALeaderWhoseSideOfACutHasDied` fails without the fix.

## Attacked
With the fix taken out, its test failed. The standby also took over when the leader's workers were paused one by one, six seconds apart, and stayed paused.
