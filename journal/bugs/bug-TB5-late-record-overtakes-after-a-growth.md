# TB5. After a growth, a key's late record could overtake its earlier one

**Fixed.** Behind `erasedBy` or `joinAsOf`, a key's late records keep the order of their sending, whichever topic is ahead.

- **How it showed.** Found in an outside test on real processes, with no fault. After a growth from two partitions to four, each key sent one late record by the old number and then one by the new.
  If the table's watermark was ahead of the stream's, all 58 moved keys applied the second one first. If it was behind, none did. 9d552cb60 has the bug too.
- **Cause.** The second record met a lower watermark than the first, so `MarkedRecords` brought the first forward to that turn, by a timer. If the stage had reached the turn already, it then applied the second in the same call, before that timer could fire.
- **Fix.** A late record that has brought others forward is held too. Its timer is due at once, and sorts behind theirs.
- **Test.** `ErasureInputsTest.aLateRecordWhoseTurnHasComeDoesNotOvertakeItsKeysEarlierOne`, for both operators. It fails without the fix if the table is ahead. The check of twins cannot show the bug, since all its senders learn of a growth at once.
- **Cost.** One cell and up to two calls of timers for such a record. Nothing new is stored or sent.
