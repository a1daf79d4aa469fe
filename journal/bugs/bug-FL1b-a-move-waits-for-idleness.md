# FL1b. A plain rescale stopped all results while a partition was quiet

**Fixed.** The fix of [OD6](bug-OD6-an-idle-table-gives-a-backlog-later-rows.md) caused it, and a test of that fix on real processes found it. No release had it.

**How it showed.** An input had `idleAfter`, and a function with timers lay behind its `keyBy` and before a lookup. After a rescale, no key got a result for 42 to 46 s.

**Cause.** The progress stopped wherever a rise by idleness was overdue. A new owner of a quiet partition waits up to 45 s for senders to reconnect, so it was overdue after every move.

**Fix.** The progress waits only in a range that began behind by more than both `idleAfter` and 15 s, until its first rise or new record. In a job that keeps up, a late rise is late in truth, and its timers may see the table of the time when they fire. With `idleAfter` alone as the bound, the move of an idle partition still stalled on real processes; its checkpoint's time seems to be some seconds old. [OD6b](bug-OD6b-a-brief-outage-behind-an-idle-partition.md) is the price.

**Test.** `LaterPricesInABacklogTest.aMoveHoldsNoEventUntilAQuietPartitionIsIdle`.
