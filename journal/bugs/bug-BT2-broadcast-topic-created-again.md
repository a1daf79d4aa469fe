# BT2. Events can meet a broadcast table whose topic has been created again and is not yet filled

**Open.** Running workers wait while a broadcast topic that was created again is empty or growing. A worker that starts meanwhile does not, and nor does any if the filling pauses for 5 s.

Found in an outside reading of d85756c7, where every worker took the empty table at once.

**Cause.** The job does not store the topic's id, and nothing in Kafka says when a filling is complete.

**What is done.** A worker that has shown the old topic waits, and says so, until the new one has as many rows or has stopped growing (`Refill`). To block until an operator answers would end the documented way to refill a table.
`BroadcastKeysTest.eventsWaitWhileATopicThatWasCreatedAgainIsEmptyOrFilling` shows that.

**What a fix needs.** The topic's id in the control log, and the operator's word that the table is whole.

**Test.** `BroadcastKeysTest.aWorkerThatStartsBeforeATopicHasBeenFilledAgainWaitsToo` is expected to fail.
