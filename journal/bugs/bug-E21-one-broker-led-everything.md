# E21. In the check of the promises, one broker led every partition

**Fixed.** Rank check, weak check.

## How it showed
Found by whoever looked into the runs of the check of the promises; the record gives no other role.
The trial `clocks` put a broker's clock ten minutes back, and that broker refused no event. In both runs that were then looked at, broker 1 was the leader and the preferred leader of the partitions: in the second, of all 113.

## Cause
The check starts all its processes at once, and the job creates its topics as soon as Kafka lets it. Kafka gives a broker that has registered and is not yet serving only followers' copies.
So faults of the other two brokers hit no leader, until a fault had hit the first. Nobody knows how many earlier runs began in this way. It weakens the short trials and the traps most, since storms kill brokers and so move leaders.

## Fix
Once a job has started, and before its load, the check spreads the preferred leaders over the three brokers and has them elected. A run in which that fails has no verdict. The order in which processes start is as it was.

A job that is started together with its Kafka can get such topics outside the check too. That costs only balance.

## Test
The check is not part of CI. With the fix, seed 9602 had 38, 38 and 37 leaders on its brokers, and the broker whose clock was behind refused events.
