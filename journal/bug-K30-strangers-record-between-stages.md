# K30. A stranger's record is taken as the job's own

**Open.** Rank 2, wrong answer. A record that a mirror or a replay writes to one of the job's own topics in the job's format is counted, and the job is healthy. Turn on Kafka's ACLs, so that only the job can write to its `tidewater.*` topics.

## How it showed
On real processes, `kcat` wrote one record of the topic between two stages a second time. Its result came twice, and all later counts were wrong.

## Cause
The reader looks only at the envelope. The journal and the control log are read in the same way.

## Fix
Nothing has been tried yet. Every batch between stages has the producer id of an admitted term, so block at any other. Records of the journal and the control log could carry a random number of the job's. That stops mistakes; an attacker still needs ACLs.

## Test
`BetweenStagesTest.aRecordThatAStrangerWritesAgainIsNotCounted`, in the simulator, is expected to fail.
