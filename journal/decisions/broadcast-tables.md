# A broadcast table is confirmed after each read of the input

## The problem
A trial priced usage on `f82a90be` with a `keyBy` on the plan. That put all traffic on five keys, four of them in one partition. Each fraud rule had to be copied to 64 made-up keys.

## The options
Only the last was built, so the others have no figures.
- **Send each change to every partition of an internal topic, and keep it as state.** The stream would need a trip through Kafka too, and each range would store the table.
- **Every worker reads the topic, and each commit records how far.** This was the plan. It keeps a new owner from going back, but it needs a field in commits, checkpoints and savepoints.
  And an event could still miss a price that was acknowledged long before it, on a worker that is cut off from the table's broker.
- **Every worker reads the topic, and a call waits for a confirmed end that was asked for after its event was read and its range began.** The last owner can have seen only what was replicated before that question.
  So this gives the same promise with nothing stored, and an event also sees all that was written before it. It won.

It costs one question to Kafka for each read of the input and each partition of the table, and that question's time in latency. At 320 workers and 40 reads a second that is 12,800 questions a second
to the replicas of a table's one partition. That is calculated, and no such fleet has run.

## Results
The test kit ran a backlog of 200,000 events three times, after one run to warm up, on a busy machine. The figures are of the engine's thread.

| | µs for each event | ms for one change and one event, with the test kit's own work |
| --- | --- | --- |
| a `map` | 1.3, 2.1, 1.1 | |
| a table of 10 rows | 2.3, 2.1, 1.7 | 10 |
| a table of 100,000 rows | 2.3, 3.0, 3.6 | 8 |
| the same, when each change made a new index (`f86abe29`) | 2.2, 2.5, 2.2 | 56 |

A new index gave each call a table that could not change under it. But a large table that changed in every commit would have taken the whole thread.

## Wrong guesses
**"The look ahead can simply stop at an event that must wait."** It had already counted that event as shown. If the event's call later had to wait for state, it was queued out of order, and was taken for done with no effect.
The first run of `BillingIT` lost one customer's row of 50 that way. Six seeds of faults in the simulator had passed, since their few keys were always cached.
The look ahead now stops before the batch (`eventsThatAreStartedAheadOfTheirTurnAreNeitherLostNorShownAnOldTable`).

**"A timer can remember when it first asked."** A range asks once when it begins, before it knows that it has no timer. Its first real timer then took that old answer for a fresh one.
Timers now go by when the worker last reached a confirmed end.
