# K14. Compaction of an input drops acknowledged events

**Open.** Rank 2, lost data. Events that Kafka compacts away before the job has read them are never counted, and the job is healthy. Give every input that is not a table `cleanup.policy=delete`.

## How it showed
On real processes, the input was made compacted while the worker was down for half a minute. Of 420 events, 180 never had a result, and later counts were wrong. There was no warning.

## Cause
`Inputs` passes every gap in a user's topic, and a leader checks the settings of such a topic only once.

## Fix
Nothing has been tried yet. Block at a gap, but only on a topic that can be compacted and only past where the job started, since the cleaner also removes aborted batches and markers. Tables, and jobs that say that they accept compaction, must go on as now.

## Test
`KafkaLossesTest.eventsThatAreCompactedAwayUnreadAreNotPassedInSilence`, in the simulator, is expected to fail. A healthy job has counted 3 events of 5.
