# TV1. `--start TIME` counted older events if a transaction was open

**Fixed.** A job starts at the first committed record of its time. If that depends on a transaction that is still open, the job waits for the transaction to end.

## How it showed
Found in an outside test of 3c65c5910. Offset 0 was in an open transaction, and 100 plain events from before the time followed it. The job counted them all, and was healthy. d85756c7 was right here.

## Cause
[PC3](bug-PC3-time-starts-at-a-marker.md)'s search ended at the last stable offset, and took that for the start, although it may lie long before the time.

## Fix
The search ends at the high watermark. If Kafka's answer lies beyond the last stable offset and is a record of no transaction, that is the start. Otherwise the controller says which transaction it waits for, and tries again.

We weighed starting at Kafka's own answer without reading it. That answer may be a marker or an aborted record with older events behind it, which is PC3 again. Our first fix always waited, also where d85756c7 had started at once and was right.

**Cost.** Creating the job can wait as long as a transaction stays open, which Kafka limits to 15 minutes by default. One more question for each read of the search.

## Test
`StartAmongTransactionsIT.aTimeIsFoundBeyondAnOpenTransaction` fails without the fix. The first case, on real processes, now counts no older event.
