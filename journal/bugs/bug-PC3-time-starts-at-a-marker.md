# PC3. `--start TIME` began at a transaction's marker, and counted older events

**Fixed.** Rank 2, wrong answer.

## How it showed
Found in an outside test of d85756c7. Ten transactions had one record each, stamped at ten hours of the day before. A job that was to start at the eighth counted all but the first.

## Cause
Kafka's search by time also matches markers, which bear the time of the commit.

## Fix
`FirstRecordSince` reads on from Kafka's answer to the first committed record of that time.

**Cost.** Usually one read for each partition. If every transaction has old stamps, the controller reads the topic up to the start.

## Test
`StartAmongTransactionsIT`.
