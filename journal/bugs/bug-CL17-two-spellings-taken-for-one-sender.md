# CL17. A join by arrival took two spellings of a key for one sender

**Fixed.** Each spelling of a stream's key has a floor of its own, as each sender behind a `keyBy` has.

Found by reading the fix of [OR2](bug-OR2-a-join-by-arrival-goes-back.md) beside that of [CL13](bug-CL13-spellings-of-a-key.md), and shown in the simulator. No release has it.

**How it showed.** In a backlog, an event got a row that was written seconds after it, since a later event under another spelling had reached the join first.

**Cause.** A stream that keeps its source's key counted as arriving in order, so what one event saw bound all that followed. Two spellings, or two schema ids, lie in different partitions.

**Windows had it too.** One that cannot merge gave the corrections 12, 2 and 112, since it took its held records' snapshots in the order of their offsets. It then took its total once it held two spellings, until [KN12a](bug-KN12a-corrections-that-show-later-records.md) was fixed.

**Tests.** `SpellingsOfARowTest.byArrivalWhatAnEventSeesDoesNotBindTheEarlierEventsOfAnotherSpelling` and `RekeyedStageTest.theCorrectionsOfAWindowThatCannotMergeNeverGoBack`.
