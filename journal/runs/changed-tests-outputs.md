# Changed tests of outputs and connections, as a second reader found them

| change | verdict |
| --- | --- |
| `SlowKafkaTest.aJobLivesWithAFollowerThatIsLateBy` gives its outputs a limit of five minutes on old stamps | As strict as before. It had no limit at all, and its delays, seed, expiry of 45 s and checks are the same. The failure that led to it was a real cost of the fix, which [B3](../bugs/bug-B3-held-back-batch.md) records: writes of 10 s stall if the expiry is 45 s. But the line also spared the shorter delay, so a new method runs that one under the limit that is safe for 45 s. |
| `BrokerClockTest` lost three tests and gained two | As strict. The three checked `latestMillis`, which is gone, since a stamp that is too early is now refused and does no harm. The new ones check the direction that matters now, that the time is never ahead. `anAppendFromBeforeAJumpLeavesTheTimeInDoubt` and `WakingTest` still cover a suspension. |
| `aBatchStampedHoursAheadIsRefused` expects `STAMP_REFUSED` for `REFUSED` | Stricter. No other refusal passes for it now. |
| The planted bug `age-evidence-by-one-clock` removes two checks in place of one | It was weaker. The two are not alike: once any append has told the time again, only the age of the evidence stops a suspended worker. `WakingTest` and `HeldBackOutputTest` passed with the old planted bug. `LateOutputTest.aWorkerThatWasSuspendedWritesNoSkippedRecordThoughItHasLearntTheTimeAgain` now fails with it. |
| `send-on-old-evidence`, `skip-while-a-batch-may-arrive`, `hand-over-before-outputs-are-published`, `skip-finishing-outputs` | The same faults in code that has moved, for the same checkers. |
| `stamp-a-batch-as-it-leaves` gained two more edits | It is new with the fix, so nothing was loosened. It shows only that the three edits together are caught. |
| In `outputs.pml`, `searchAfterALongWait` became `stampByEvidence` and `refuseOldStamps` | Stricter. Each alone must break the model, and a broker may now forget while a batch is on its way. As before, the model leaves out [K23](../bugs/bug-K23-wiped-topic-and-a-late-batch.md), since a purge with a reassignment also ends a late batch there. |
| The greeting's version in `TcpNetworkTest.hangsUpOnGarbage` and `MutualTlsTest` | As strict. The bad lane and the bad lengths follow the new version, so they still get past that check, and the old version is one more case. |
| `aJobWhoseOutputDoesNotAnswerIsUnhealthyWithinHalfAMinute` looks after 25 s in place of 35, and for the partition's name | Stricter on both counts. |
| `RecreatedOutputIT` gives its output a limit of 25 s on old stamps | As strict. Its checks and patience are the same, and the limit only keeps the wait of a skip within them. It no longer has the job guard a re-created topic, which `ShortExpiryIT` and the contract do for a new one. |
| `KafkaLogIT` expects `NOT_SENT` for `UNAVAILABLE` | Stricter. It is the stronger claim, and the test still reads that nothing was written. |
| `KafkaFailoverIT` and `LogCalls.settle` retry after `NOT_SENT` too | As strict. It is a part of what `UNAVAILABLE` was. Neither checks that such a batch is absent. |
| `GrownOutputTest` is rewritten | As strict. The check of the partitions is the same and now must pass, and every result must still come once. That the job goes on by itself became a check of the block, its cause and the way out. |
| `anOutputThatRetentionHadEmptiedGetsThroughAnOutage` has a milder fault | As strict together. The old fault is kept in a test that is expected to fail, and in the control. |
| `TestCluster.close` kills the workers before `down` | As strict. `down` killed them too, and `LocalClusterIT` covers the orderly way. |
| The planted bug `stamp-a-batch-as-it-leaves` | The same fault in code that has moved. |
| The planted bug `skip-while-a-batch-may-arrive` also publishes by name | Weaker, since it now shows only that the two edits together are caught. `LateOutputTest` catches a short wait alone. |
| The expected failures of K23 (a re-created topic), K24, K26, K29, O1, L3 and F9 became ordinary tests | Each asserts as much as before, or more. |

## Later changes
| change | how strict it is |
| --- | --- |
| The tests of [H2](../bugs/bug-H2-node-and-broker-share-a-wrong-clock.md), [I2](../bugs/bug-I2-brokers-clock-blocks-a-new-worker.md) and [L5](../bugs/bug-L5-outage-of-an-emptied-output.md) are no longer expected to fail | The assertions are the same. That of I2 now gives the journal three partitions, so that there are other brokers to ask. |
| The simulator refuses a batch that was sent before an unclean election, if that was the only one since | Slightly fewer late batches are written. No real one can be, since it went to another broker. |
| The planted bug `skip-while-a-batch-may-arrive` names `partitionOfFloor()` | The same edit, to code that has moved. |
| The planted bug `stamp-a-batch-as-it-leaves` also leaves out the stamp's age | The same bug. The check against the output's broker would otherwise mend its stamp. |
| `FalseAlarms` also checks each reported repeat ([K23](../bugs/bug-K23-wiped-topic-and-a-late-batch.md)) | Stricter. |

## A second reading of `outputs.pml` after [K64](../bugs/bug-K64-model-of-outputs-is-behind.md)
The model is as strict as before. Its three promises, its bounds and its earlier faults are unchanged, and `forget()` does what it did. The shortcut and the re-created topic only add steps.
One step is narrower: an owner that has sent nothing unanswered, and is not fenced, no longer doubts deleted offsets. The code does the same, and a repeat on that path would still break `exactlyOnceInOrder`.
Spin was run again. The whole model has no error, and without any one of its 18 safeguards the promise that is named beside it breaks.

The new fault is weaker than Kafka in two ways. A topic is created again only when nothing is unreplicated, and it keeps its offsets, as if emptied. It also always refuses a batch that names the old id, which a Kafka before 4.1 does not ([K23](../bugs/bug-K23-wiped-topic-and-a-late-batch.md)).

## A second reading of the later changes
| change | verdict |
| --- | --- |
| The simulator refuses a batch that was sent just before a single unclean election | As harsh as Kafka. A broker that is elected uncleanly is another one, or needs two epochs, and a batch from two epochs back still gets in. `ReturningLeaderTest` relies on that. |
| The simulator stamps an append by its partition's own clock | Harsher, since a journal's broker can now tell a wrong time. |
| `FalseAlarms` checks reported repeats | Stricter. It excuses any report in a partition that has ever lost a tail, or in a topic that was ever deleted. |
| The test of I2 has three partitions in its journal | As strict. Its wrong clock is only in `nowMillis()`, so all three brokers vouch. A wrong broker among the voters is in the tests of [H20](../bugs/bug-H20-worker-and-journal-share-a-wrong-time.md). |
| The planted bugs `stamp-a-batch-as-it-leaves` and `skip-while-a-batch-may-arrive` | The same faults. The first needs one more edit, since a second safeguard would mend it. |

These changed with H20:

| change | how strict it is |
| --- | --- |
| `LogContract.aComparisonOfClocksTellsTheDistanceAndTeachesNoTime` reads a gap with two signed bounds | The far bound has the same limits. The near one and the sign are checked too. |
| `JobClockTest` builds its clock without polls | The same assertions. |
| The planted bug `go-idle-by-the-workers-own-clock` is in `WorkerTerm` | The same fault, in code that has moved. |
