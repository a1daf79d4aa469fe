# JX1. Compaction among later changes stopped a broadcast lookup

**Fixed.** A lookup in a backlog does not ask about a gap that can have held only later changes.

Found in the simulator, from a lead. No release had it. In an outage came an event, a change of another key, and two changes of the event's key, of which Kafka compacted the first. The range stopped with `join-order`, though the whole version of the event's time was there.

**Cause.** A partition knew only where its last gap ended.

**Fix.** Each change knows where the last gap before it ended. A version is whole if a recorded count of rows still holds, and no gap lies between that count and the first change that the version leaves out.

**Test.** Four cases of `BroadcastBacklogTest.whatWasCompactedAmongLaterChangesIsNoQuestion` failed before.

**Cost.** Eight bytes for each change that a worker keeps, whatever the size of the fleet.
