# G6. A journal's lost tail doubled results if an output stayed offline for over a minute

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a reviewer who attacked the fix of [K12](bug-K12-lost-journal-tail.md).
In the simulator, the journal lost a commit in a power cut, and the output came back 150 s later. It got the count 3 twice, and `status` said so only afterwards.

## Cause
The fix of [K12](bug-K12-lost-journal-tail.md) waited 40 failure timeouts for an output, and then let the failover go on.

## Fix
If the journal's leader has changed since the term's last commit, the failover waits until every output has answered. `status` names one that it waits for, and `accept-loss` ends the wait.
An output that Kafka refuses to search, as when its topic is gone, is still given up after 40 failure timeouts.

It costs availability: a worker that dies around an election of its journal has its ranges down for as long as any output partition is offline, also those ranges that do not write there. `LossesAccepted` has a new field.

## Test
`LostTailsTest.anOutputThatStaysOfflineForLongGetsNoResultTwice` had the counts 1, 2, 3, 3 without the fix. Its neighbours end the wait by order, and have a sound job go on by itself.

## Attacked
A leader that is cut off from the output's broker waited too, with no wrong count, and no standby took over. That is fixed: see [I3](bug-I3-leader-cut-from-an-output.md).
