# G5. A large fleet that restarted could fill the control log with unchecked outputs

**Fixed.** Rank 2, outage.

## How it showed
Found by a reviewer who attacked the fix of [K12](bug-K12-lost-journal-tail.md).
In the simulator, 12 workers restarted while their output of 1,000 partitions was offline, and the control log got a record of 509,370 bytes. That grows with workers times partitions, so about 400 workers would pass the limit of 16 MiB.
No leader could then restate its log. The output need not be offline: on real processes one worker's 1,000 searches took 1.4 s, and a failover waits only 3 s for its own.

## Cause
The fix of [K12](bug-K12-lost-journal-tail.md) started a search for every partition of every fenced term at once, and logged each that had not answered in time. A restatement holds them all.

## Fix
At most 1,024 of those searches run at once (`ExcessSearches`), and the control log keeps at most 4,096 unchecked partitions. Any more are never asked. Since [G6](bug-G6-offline-output-and-a-lost-journal-tail.md), a partition is left unchecked only if the journal kept its leader,
if its topic is gone, or on an operator's order. So this can hide a loss without one only on a lone Kafka 3.9 broker ([K51](bug-K51-kafka-3-9-and-lost-disks.md)).

## Test
`WideOutputsTest` fails without the limit on the control log. No test covers the limit on searches, and no large fleet was restarted on real processes.

## Attacked
With the limit on the control log taken out, the test failed with the same 509,370 bytes. The limit held when the fleet restarted three times and the controllers once, all while the output was offline. The limit on searches still has no test.
