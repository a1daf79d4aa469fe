# OP2. A change of the graph lost or repeated the results of held records

**Fixed.** It was found in an outside test of 47b3386f1. An upgrade added a stage, and moved an output from the stage of a broadcast lookup to its sender. That lost 16 to 45 results, and the way back wrote 20 to 78 twice. The job stayed healthy.

**Cause.** The drain took a stage to be finished once it had read its topic. Records that waited for their turns were let go only if the new code could not decode them. The others passed the old sender and the new receiver. No schema can show whether that does harm.

**Fix.** Every stage lets all such records go on before it stops. The offer names all stages for that, so a leader of 47b3386f1 does it too.

Two smaller holes went with it. A range whose code no longer has the table was not waited for, although it may have inherited such records. Nor was a join behind another join that had finished but had not yet stopped.

**Cost.** That alone would give a slower sender's backlog later rows. So from level 4 the change first waits until all senders have come to [a common turn](../decisions/a-common-turn-before-a-cut.md). That includes [one that is blocked](bug-HL1-later-rows-after-a-change-of-the-graph.md).

**Test.** `HeldThroughAChangeTest.behindABlockedSenderEachRecordGoesWhollyThroughOneGraph`, at levels 3 and 4.
