# L7. If a worker's clock is stepped while the journal is lost, `replace-journal` never ends

**Open.** Rank 3, outage. If a worker's clock is set, or its machine suspended, after the journal was deleted, `replace-journal` never ends, and only a savepoint brings the job back. Let clocks be slewed and not stepped, and take savepoints.

## How it showed
On real processes, the journal was deleted under load, and a worker's time of day was set ahead by 3 s. After `replace-journal --yes`, `status` said for good that the worker could not publish until the journal told the brokers' time.

## Cause
`TimeInquiry.probe` appends to the term's journal under its old topic id. The waived commit's outputs wait for that, and the release waits for them.

## Fix
Nothing has been tried yet. Once the journal is waived, send the probe to the topic that now has its name. Its readers skip probes.

## Test
`KafkaLossesTest.aLostJournalIsReplacedAlthoughAWorkersClockIsStepped`, in the simulator, is expected to fail. Its control, with no step, passes.
