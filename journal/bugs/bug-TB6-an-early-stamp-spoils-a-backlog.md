# TB6. By arrival, one early stamp gave its key's whole backlog the latest row

**Fixed.** It came with the fix of [OR2](bug-OR2-a-join-by-arrival-goes-back.md), and is in no release.

Found in an outside test. Each key sent one event that was stamped 8 s early while the worker was dead, and then ten sound ones. All 100 sound events got a row from up to 12 s after them.

**Cause.** In a gap, an event whose stamp is from before the gap sees every change that may have come before it, which is all of them. The floor that keeps a key from going back then forced that row on the key's later events.

**Fix.** [Ticks](../decisions/recording-the-order-of-inputs.md) bound the early event's window while a controller runs. In a gap the event now raises no floor, so the sound events go by their stamps as they did on 9d552cb60.

**The choice.** In a gap the early event must miss no change, the sound ones must get their rows, and the key must not go back. All three cannot hold, and the key goes back.

**Test.** `JoinOrderTest.inAGapAnEarlyStampGivesNoSoundEventALaterRow`.
