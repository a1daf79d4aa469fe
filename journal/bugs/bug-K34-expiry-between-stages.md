# K34. Records between stages expired after a week, read or not

**Fixed.** Rank 2, lost data.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
It was found by reading. A stage that was blocked or stopped for a week lost records that the stage before it had committed, and could go on only by giving them up.

## Cause
Tidewater created the topics between stages with a `retention.ms` of a week, and nothing else trimmed them.

## Fix
They are created with no limit. Every five minutes the leader's `StageTrimmer` trims each partition up to the lowest offset of any checkpoint that a range may yet be read from, but keeps the last week,
which a publisher may have to search. It leaves a partition alone while some of its keys have no checkpoint, or one from before a reset. So it never deletes a record that retention would have kept.

An existing job's topics are not changed, since a job has no right to alter their settings. `status` reports a limit of exactly a week until the operator lifts it. Any other limit is taken as the operator's choice.

**Cost.** A blocked stage's topic grows without bound, and nothing is trimmed while no controller leads. The `Log` port gains `findFirstSince`. No record grows old in the simulator's random runs, so those do not see these trims.

## Test
`KafkaTopicsIT.recordsBetweenStagesNeverExpireAndTheWeekOfAnOlderJobIsReported` finds a week without the fix. `StageTrimmerTest` covers what is trimmed, and `findsWhereTheRecordsOfATimeBegin` the question to Kafka.
As an experiment, the simulator was changed to refuse any read below a trim, with no week's grace and a trim at every collection. 200 seeds of `ALARMS` and 200 of `SAVED_ALARMS` passed.
When the records were really deleted, 4 of 300 seeds failed P9 or P10. The next section has the cause.

## Attacked
The experiment was repeated, and 8 of 400 seeds failed. No unread record had been trimmed in any. In all eight, a dead worker's producer was unknown to the broker, and the records that would have shown
whether its last batch had arrived were gone. So the failover blocked and asked for `resume-output`, as it should. That is what the week's grace is for.

Kafka trims by name. A leader that was frozen after its confirmation could therefore have trimmed a topic that had been created again and had grown past the offset meanwhile. A trim is now dropped if it may have waited
for ten seconds, both in `StageTrimmer` and in the Kafka client, where that also guards the journal. `StageTrimmerTest.aLeaderThatWakesFromALongPauseDoesNotTrimWhateverHasTheNameByThen` fails without the first check; the second has no test.
A freeze between that check and the socket is not covered.

`BetweenStagesTest.oldRecordsAreTrimmedOnlyAsFarAsABlockedStageHasRead` now runs a whole job through trims, restarts and a reset.
