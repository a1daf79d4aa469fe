# FT2. Imported held records came after their keys' later events

**Fixed.** A test of the fix of [OP1](bug-OP1-an-import-loses-held-records.md) found it on real processes, at 70efaf292. A job with a lookup before a window was imported with a file of offsets. Its 40 held records now got their results, but after later events of their keys, and all were late at the window.

**Cause.** That fix gave the range only the flag that it holds records. The steps that had kept its watermark behind them were gone. The backlog had become a backfill, whose turns are due before any other, so it passed them while they waited for the senders' progress.

**Fix.** Such records were read before anything that the new job reads. So a range whose past is only that flag lets them go on at once, in the order of their turns, and its watermark stands still until they have. Its checkpoints keep saying so meanwhile, in case it moves.

We also weighed having the import make up a step and a barrier for each key. The records would then have waited for the whole backlog, and no window would have closed until its end.

**Test.** `ImportedHeldRecordsOrderTest` gave `[3, 4, -1, -2]` before, where a negative number is late.
