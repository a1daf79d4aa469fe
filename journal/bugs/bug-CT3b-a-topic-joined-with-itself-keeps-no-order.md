# CT3b. A topic that is joined with itself keeps no order between spellings

**Fixed** at feature level 4. In a backlog, events get older or later rows, and the job is healthy.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. Plans and uses shared a topic, and their senders spelt the key differently. The worker was killed while the controller ran. 131 of the backlog's 210 uses got another plan than the one before them. With a topic for each, none did. 9d552cb60 fails too.

## Cause
`Route.sharesKeyOrderWith` says that two sides from one topic are already in each key's order, so the join does not order them. That is false if the route merges spellings, which lie in different partitions. `DrainPlan` trusts the same answer.

## The cure that would do harm
Adding `!mergesSpellings()` to that answer has such a join go by windows and timestamps. But every JSON key has several spellings, and a job whose senders all spell alike is exact today. A use that is followed by a change of plan in the same millisecond would then see the new plan.

## Fix
A key's events and changes wait until the progress has passed them, in one queue for each spelling. `MergedSpellings` takes whichever head `RowOrder` puts first, and the join then goes on as it does for one spelling. See [the decision](../decisions/the-order-of-a-rows-changes.md#the-other-operators).

## Test
`OrderOfRowChangesTest.ATopicThatIsJoinedWithItself`, with a planted bug.
