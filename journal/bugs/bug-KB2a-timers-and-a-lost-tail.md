# KB2a. After Kafka had lost a tail, timers passed what it took next

**Fixed.** Wrong answer.

## How it showed
Found by reading, while looking for the mistake of [KB2](bug-KB2-timers-and-an-open-transaction.md) elsewhere. The simulator then reported every busy device as silent.

## Cause
After an unclean election the partition ended before the range's position. The range took that end for reached, though the log now had other records there.

## Fix
Such an end counts as no answer, as it already did for joins. Timers wait for `reset-input`.

## Test
`TimersAwaitEvidenceTest.aTimerWaitsForWhatKafkaHasTakenSinceItLostATail`.
