# TZ23. After a failover, an event on the way to a broadcast lookup can see a watermark before its timers have fired

**Fixed.** An event that was started ahead now begins again if its watermark is lower in its turn.

The bug gave a wrong order. It needed a stage with event time that reads another stage, and has a broadcast lookup or leads to one. That stage had to be behind and waiting for state or a service when a sender got a new owner.

**How it showed.** In seed 78 of [the twins with a stall](leads.md), a late record passed an earlier record of its key in `joinAsOf`. Both had the right rows, but the state behind the join met them in the wrong order. That broke P9. The stall and the growth in that run had no part in it.

**Cause.**
1. A step says that the watermark may pass 37,899 once every sender has come to 39,364. The receiver reads on, and gives its queued records watermarks up to 39,099.
2. The sender's new owner does not know when the table last changed, so it dates the same cut at 40,484. `TurnSteps.tidyFrom` joins two steps with one cut, and the old step is now due at 40,484.
3. `RangeTurns.cap` holds the receiver at 37,899 again. That is safe for an event that begins in its turn, since `TableGate.headWatermark` is capped too.
4. An event that `CallWindow.searchEvents` has found ahead keeps the watermark that it was read with. The late record saw 39,099, took its place to have come, and was joined. The timer of the earlier record, at 38,300, fired afterwards.

**Test.** `BroadcastWatermarksTest` needs only a slow service and a failover. It passed without the failover, and has a planted bug.

**Cost.** An event that begins again repeats its requests to services.

**What may remain.** A timer that is started ahead also takes a watermark as it was read, in `CallWindow.addTimer`. Timers still fire in order, but the key's next event may see a lower watermark than the timer did. No run has shown that.

| other option | why not |
| --- | --- |
| Have a new owner leave the steps below its watermark alone | The receiver joins steps too, and two senders can date one cut differently. |
| Cap the watermark when the event is found | The cap can rise before its turn, and the event would then see less than the timers before it. |
| Start no event ahead beyond the capped watermark | Such a stage would wait for its misses one mark at a time. |
