# CT1. `reset-input --to latest` dropped the first half of a transaction

**Fixed.** `--to latest` now keeps all of a transaction that is still open.

## How it showed
Found by reading, and shown in the simulator. A transaction sent one event before the reset and one after. Only the second was counted, and the job was healthy.

## Cause
As in [PC2](bug-PC2-latest-splits-a-transaction.md), `latest` was the high watermark. The simulated Kafka gave that for the stable end too, so no seed could show either bug.

## Fix
It is the last stable offset, in the simulator too.

**Cost.** One more question for each partition that is reset.

## Test
`CompactedInputTest.aResetToTheLatestKeepsAllOfATransactionThatIsOpen` fails without the fix.
