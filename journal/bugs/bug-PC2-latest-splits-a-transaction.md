# PC2. `--start latest` dropped the first half of a transaction that committed later

**Fixed.** Rank 1, loss.

## How it showed
Found in an outside test of d85756c7. A transaction sent one event before the job was created and one after. Only the second was counted.

## Cause
`latest` was the high watermark, which lies beyond the records of open transactions.

## Fix
It is the last stable offset, as for Kafka's own `read_committed` consumer.

**Cost.** One more question for each partition when a job is created.

## Test
`StartAmongTransactionsIT`.
