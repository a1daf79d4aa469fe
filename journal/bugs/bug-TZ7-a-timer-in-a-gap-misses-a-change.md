# TZ7. A timer in a gap misses a broadcast change

**Stated.** From feature level 4, a sender whose clock goes slow in a gap can close a window, or fire a timer in event time, that then misses an acknowledged change. Nothing tells that from a sound record which came before the change. Level 3 has the fix below, which cost every sound job its prices ([AU1](bug-AU1-windows-of-a-full-stop-get-later-rows.md)). `LogAppendTime` avoids both.

Found by comparing the rules of 9d552cb60 with those of 952ee5601.

**Cause.** A record in a gap has a cut that its timestamp has chosen, and the cut at the gap's end as a bound. Steps and floors dropped the bound, so a timer took the guess for exact.

**Fix, at level 3.** They keep it, and a timer sees [the end of the gap](../decisions/cuts-and-turns-for-lookups.md#a-timer-in-a-gap).

**Tests.** In `BroadcastStagesTest`, `inAGapAWindowHasThePriceOfTheStampThatClosesIt` asserts the rule. `norIfThatWasInAGapAndTheClockWasSlowBefore`, `norInAGapAtLevel3`, `norAtLevel2` and `aTimerThatALateEventSetsInAGapSeesItsEndOnlyAtLevel3` show its limits.
