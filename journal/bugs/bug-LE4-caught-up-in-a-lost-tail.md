# LE4. A range that was blocked by a lost tail took itself for caught up

**Fixed.** After `reset-input`, the events that had taken the lost offsets saw the broadcast table of the reset, not that of their time.

A tester suspected that a reset which rewinds leaves `sentAfterMillis` too late. We tried that in the simulator, and it also showed with a reset that repeats nothing.

**Cause.** `ConfirmedEnds` compared each new end with the range's offset, which lay in the lost tail and so past them all. Its progress ran on, and its record of the tables with it. Joins use the same progress.

**Fix.** An end does not count if it lies before the offset that the range had when it asked, or once a read has shown the loss.
We first counted ends only after a read had succeeded. A new owner of a quiet partition then waited for one, and `StagesInAGrowTest` showed events 296 ms slower.

**Left as it is.** A reset to before records that were processed makes them look older than their arrival, so a lookup may ask which order to go by. Their keys have seen later tables, so no answer gives the first result without going back.

**Test.** `RewoundLookupsTest`.
