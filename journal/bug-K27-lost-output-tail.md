# K27. An output that loses its tail loses results

**Open.** Rank 2, lost data. Results that an output loses in an unclean election are gone with no warning, if their worker's term ends before it next writes there. Keep three replicas and unclean elections off for outputs.

## How it showed
On real processes, the broker came back without the last 200 results while the worker was idle. The job was healthy, also after that worker had restarted, and the output had 400 of 600 results.

## Cause
Only a publisher's next batch under the same producer id can show the loss.

## Fix
Nothing has been tried yet. The records cannot be brought back, but the loss can always be seen. Keep the offset and leader epoch of the last acknowledgement in commits, and ask `OffsetsForLeaderEpoch` at each change of leader and at a term's end.

The position must outlive the term, so the control log needs it too, and an operator needs a way to acknowledge the loss. A check in the live worker alone was weighed, but its report would end with the term, which is the case at hand.

## Test
`KafkaLossesTest.anOutputThatLosesItsTailIsReported`, in the simulator, is expected to fail. The output of a healthy job has the counts 1 and 3.
