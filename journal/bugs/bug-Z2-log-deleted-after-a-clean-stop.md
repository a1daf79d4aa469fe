# Z2. A log that was deleted after a clean stop could be elected while it caught up

**Fixed.** Rank 2, lost data.

## How it showed
It was found by a reviewer, in an attack on [D1](bug-D1-log-deleted-by-hand.md). One of a partition's two complete replicas was stopped in good order, that partition's directory was deleted, and the broker was started again.
The leader crashed before it had caught up. Kafka elected the emptied replica, and the old leader erased its acknowledged records.

## Cause
The disk was rightly not proven, but the partition had a leader, so nothing was copied. Kafka goes on counting a replica as eligible if its broker has left the mark of a clean stop.

## Fix
A disk that is not proven loses that mark, so Kafka treats its broker as one that has crashed.

**Cost.** After a clean stop and a reboot, Kafka recovers the logs' last segments. A partition that loses its leader before this replica has caught up waits for that leader.

## Test
`StaleDiskIT.aLogThatWasDeletedAfterACleanStopIsNotElectedWhileItCatchesUp` loses records without the fix.

## Attacked
By reading, the mark is removed and flushed before Kafka starts, on every path of an unproven disk.
On real brokers, the test lost records with the fix taken out. Nothing was lost when the emptied broker was stopped in good order and started a second time before the leader crashed.
