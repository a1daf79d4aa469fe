# KB8. Recurring stalls of Kafka keep an idle window open, and `status` says healthy

**Fixed.** The wait may be right, since a sender may have been kept out each time. But nothing says what the window waits for.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. Kafka stalled for 4 s in every 30. A window of 10 s, on a quiet input with `idleAfter`, had no result after 160 s.

## Cause
After trouble with Kafka, `IdlePartitions` gives senders 45 s to reconnect before a partition may go idle. Each stall begins that time again, and no problem is reported for it.

## Fix
The wait stays, since a limit on it would make held events late. Once a partition has been quiet and in reach for longer than one outage's wait, the range reports `idleness-unconfirmed` and says why.

## Test
`TimeThatPassesInAFaultTest.ifStallsRecurItStaysOpenAndTheStatusSaysWhy`.
