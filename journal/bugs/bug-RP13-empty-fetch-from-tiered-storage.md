# RP13. An empty fetch from tiered storage was taken for compaction

**Fixed.** Rank 2, wrong answer.

## How it showed
Suspected in an outside reading of 9d552cb60, and then shown on a real broker whose tiered storage was slow. The broker answers such a fetch with no records and no error.

## Cause
Seven readers drew a conclusion from an empty answer before the end of a log:

| reader | took it for | so that |
| --- | --- | --- |
| `SharedScans` | compaction | a forgotten producer's results were not found |
| `RepeatSearch` | compaction | a late copy of results went unreported |
| `ReceiptCheck` | compaction | a receipt got no batch to tell a loss by |
| `PlainRecordCheck` | a transaction | a start at a time waited with the wrong reason |
| `DeletedRows`, `KeySample`, `TimesAhead` | an open transaction | a search for tombstones, a sample of keys or a look past a leap in time ended early |

## Fix
One place decides, for every fetch: `Offsets.confirmEmptiness` asks the same leader where its own disk begins. An empty answer for an earlier offset is no answer. A scan fetches again, and a read fails as in an outage, which every reader retries.

Fetching again without asking would be simpler. But a broker's cleaner may have removed a log's last batches (KAFKA-17076), and a search of such an output would never end.

## Test
`TieredReadsIT` runs a broker with tiered storage that hangs, and makes each of the five calls. `SlowTierTest` gives the simulator's inputs and outputs the fault as the engine now sees it.
