# TO5. `savepoint copy-unread` made events late that were on time

**Fixed.** Rank 2, lost data.

## How it showed
Found by a tester of savepoints and upgrades, who had written none of the code. An input had grown from 4 partitions to 6, and its backlog was copied to a topic of 8. Each old partition was in perfect order of event time.
Of 400 events, 225 went to the late topic and were never counted. A copy from 4 partitions to 6 made 108 late. Neither the copy nor the start refused.

## Cause
The copy takes turns among the old partitions by Kafka's timestamps, since it has no code to read an event's time. A new partition that gets records from several old ones has one watermark, so the later times of one made another's records late.
The start compared the copies only with the saved watermarks, and not with the one that they raise themselves.

## Fix
The copy finds which new partitions get records from more than one old partition. If the stage has event time, it gives each record of those a last header, `tidewater-mixed`, and such a record moves no watermark (`MixedRecords`).
So a copied event is late only if it is behind the saved watermark. The mark is in the record, so a failover, a move or a savepoint in the middle of the backlog changes nothing.

A refusal was the other choice. But a backlog whose partitions are not abreast has no copy that would pass, so the operator would have had no way on.

**What it cost.** In such a partition no window closes and no timer in event time fires until the first record after the copy, or until the partition goes idle. The windows of the whole backlog are open at once, in state.
An event that the old job would have found late within the backlog is now counted. Each marked record is 17 bytes longer, and keeps the header as a dead letter. A copy that an earlier build made has no marks.

## Test
`CopiedBacklogIT` sends one partition's backlog after the other's, and copies two partitions to three. Without the fix its windows lacked about half of the keys. The tester's three cases were run again, and counted 440 events of 440.

## Attacked
A new tester, on real processes, copied 4 partitions to 6 and to 5, with a window in a second stage and a worker killed. All 60,000 events counted each time. A second copy in the middle of such a backlog was not tried.
