# L5. A broker's outage blocks an output that retention has emptied

**Open.** Rank 3, outage. If a rare record, such as a dead letter, is due while its empty partition has no leader for over ten seconds, that output blocks and asks for `resume-output`. Keep such topics' records for ever; if it happens and the record is not in the topic, `--resend` is right.

## How it showed
On real processes, the dead-letter partition was empty, its leader was replaced after 14 s, and one bad record came in between. `status` then said that records had been deleted or compacted, though none had been meanwhile.

## Cause
In an empty partition every later epoch begins at the log's start, which `ProducerTrace.Scan` takes to mean that the place has been deleted. `OutputQueue` also counts a batch as perhaps written after a request that never left.

## Fix
Nothing has been tried yet. Keep the log's start with each floor, and count nothing as missing while the start has not moved. Have the client say when a request never left.

## Test
`OutputOutagesTest.anOutputThatRetentionHadEmptiedGetsThroughAnOutage`, in the simulator, is expected to fail. Its control, in which the output keeps its record, passes.
