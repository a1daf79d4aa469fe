# CT3b. A topic that is joined with itself keeps no order between spellings

**Open.** In a backlog, events get older or later rows, and the job is healthy.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. Plans and uses shared a topic, and their senders spelt the key differently. The worker was killed while the controller ran. 131 of the backlog's 210 uses got another plan than the one before them. With a topic for each, none did. 9d552cb60 fails too.

## Cause
`Route.sharesKeyOrderWith` says that two sides from one topic are already in each key's order, so the join does not order them. That is false if the route merges spellings, which lie in different partitions. `DrainPlan` trusts the same answer.

## The cure that would do harm
Adding `!mergesSpellings()` to that answer has such a join go by windows and timestamps. But every JSON key has several spellings, and a job whose senders all spell alike is exact today. A use that is followed by a change of plan in the same millisecond would then see the new plan.

A cure must keep the order within one spelling, and use windows only between two. A held event could take along the row that it had when it reached the join, and then be given only the other spellings' earlier changes. That needs each entry of the history to name its origin. It is not built.

## Test
`OrderOfRowChangesTest.ATopicThatIsJoinedWithItself`. `alsoIfUsesAndPlansAreSpeltDifferently` is expected to fail, and passes with one spelling.

## A way around it
Give the table a topic of its own, or have all senders spell keys alike.
