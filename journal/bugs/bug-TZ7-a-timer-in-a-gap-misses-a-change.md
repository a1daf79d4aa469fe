# TZ7. A timer in a gap misses a broadcast change

**Fixed.** In a gap, a sender whose clock had just gone slow could close a window, or fire a timer in event time, that then missed an acknowledged change. 9d552cb60 showed every such timer the latest table, so no release has this. A job at level 2 was never affected.

Found by comparing the rules of 9d552cb60 with those of 952ee5601.

**Cause.** A record in a gap has a cut that its timestamp has chosen, and the cut at the gap's end as a bound. Steps and floors dropped the bound, so a timer took the guess for exact.

**Fix.** They keep it, and a timer sees [the end of the gap](../decisions/cuts-and-turns-for-lookups.md#a-timer-in-a-gap).

**Tests.** `BroadcastStagesTest.norIfThatWasInAGap`, `norAtLevel2` and `norDoesATimerThatALateEventSetsInAGap`. The twins excuse no miss of a timer.
