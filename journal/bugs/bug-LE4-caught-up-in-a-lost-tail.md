# LE4. A range that was blocked by a lost tail took itself for caught up

**Fixed.** After `reset-input`, the events that had taken the lost offsets saw the broadcast table of the reset, not that of their time.

A tester suspected that a reset which rewinds leaves `sentAfterMillis` too late. We tried that in the simulator, and it also showed with a reset that repeats nothing.

**Cause.** `ConfirmedEnds` compared each new end with the range's offset, which lay in the lost tail and so past them all. Its progress ran on, and its record of the tables with it. Joins use the same progress.

**Fix.** An end counts as reached only while the source's last read has succeeded.

**Left as it is.** A reset to before records that were processed makes them look older than their arrival, so a lookup may ask which order to go by. Their keys have seen later tables, so no answer gives the first result without going back.

**Test.** `RewoundLookupsTest`.
