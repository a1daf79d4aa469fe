# TX1. A broadcast lookup behind a `join` forgot a slow clock

**Fixed.** A stage with a join, or on the way to one, allows for early timestamps by itself.

Found on real processes by a tester of the fix of [BV6](bug-BV6-a-wrong-clock-in-a-backlog.md). No release had it. One of two senders was steadily 5 s slow. After a kill, 1,207 of 4,669 results missed an acknowledged change, which breaks PR86.

**Cause.** Only a range that reads an input learnt the error, and put the allowance into the times that it passed on. Records on the way to a join carry their times as they were, since the join needs those.

**Fix.** A range that receives such times learns the error from them, and its commits record it. It learns only from calls that look at a table or pass their time on, so the changes of the join's own table do not count.

**Test.** Three cases of `BroadcastStagesTest.aSlowSenderAmongSoundOnesMissesNoChangeBehindAnotherStage` failed before.

**Cost.** No new field or request at any size. Sound senders' events get the allowance too, as in BV6.
