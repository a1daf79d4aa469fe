# L7. If a worker's clock was stepped while the journal was lost, `replace-journal` never ended

**Fixed.** Rank 3, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested commits, outputs, inputs and the Kafka client.
On real processes, the journal was deleted under load, and a worker's time of day was set ahead by 3 s. After `replace-journal --yes`, `status` said for good that the worker could not publish until the journal told the brokers' time.

## Cause
`TimeInquiry.probe` appends to the term's journal under its old topic id. The waived commit's outputs wait for that, and the release waits for them.

## Fix
Once the journal is waived, the probe goes to the first partition of whichever topic has its name. Readers skip probes. It costs nothing.

## Test
`KafkaLossesTest.aLostJournalIsReplacedAlthoughAWorkersClockIsStepped`, in the simulator, never got its last results without the fix.

## Attacked
The first reproduction, run again, had 20,000 of 20,000 results, none twice, and the job was healthy.
