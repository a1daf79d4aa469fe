# Changed tests of outputs and connections, as a second reader found them

| change | verdict |
| --- | --- |
| `SlowKafkaTest.aJobLivesWithAFollowerThatIsLateBy` gives its outputs a limit of five minutes on old stamps | As strict as before. It had no limit at all, and its delays, seed, expiry of 45 s and checks are the same. The failure that led to it was a real cost of the fix, which [B3](bug-B3-held-back-batch.md) records: writes of 10 s stall if the expiry is 45 s. But the line also spared the shorter delay, so a new method runs that one under the limit that is safe for 45 s. |
| `BrokerClockTest` lost three tests and gained two | As strict. The three checked `latestMillis`, which is gone, since a stamp that is too early is now refused and does no harm. The new ones check the direction that matters now, that the time is never ahead. `anAppendFromBeforeAJumpLeavesTheTimeInDoubt` and `WakingTest` still cover a suspension. |
| `aBatchStampedHoursAheadIsRefused` expects `STAMP_REFUSED` for `REFUSED` | Stricter. No other refusal passes for it now. |
| The planted bug `age-evidence-by-one-clock` removes two checks in place of one | It was weaker. The two are not alike: once any append has told the time again, only the age of the evidence stops a suspended worker. `WakingTest` and `HeldBackOutputTest` passed with the old planted bug. `LateOutputTest.aWorkerThatWasSuspendedWritesNoSkippedRecordThoughItHasLearntTheTimeAgain` now fails with it. |
| `send-on-old-evidence`, `skip-while-a-batch-may-arrive`, `hand-over-before-outputs-are-published`, `skip-finishing-outputs` | The same faults in code that has moved, for the same checkers. |
| `stamp-a-batch-as-it-leaves` gained two more edits | It is new with the fix, so nothing was loosened. It shows only that the three edits together are caught. |
| In `outputs.pml`, `searchAfterALongWait` became `stampByEvidence` and `refuseOldStamps` | Stricter. Each alone must break the model, and a broker may now forget while a batch is on its way. As before, the model leaves out [K23](bug-K23-wiped-topic-and-a-late-batch.md), since a purge with a reassignment also ends a late batch there. |
| The greeting's version in `TcpNetworkTest.hangsUpOnGarbage` and `MutualTlsTest` | As strict. The bad lane and the bad lengths follow the new version, so they still get past that check, and the old version is one more case. |
