# Every run of the check of the promises

[The check](../promises/README.md) judges [the list of promises](../docs/promises.md) from outside, with every node as its own process. This page has every run, failed ones too.
No run is repeated to get a pass. Seconds are those of the storms. Unless a row says otherwise, a run had seven cores of a busy machine, so its latencies say nothing of PR8.

## The first runs, of `6bfbb9f`
| seed | seconds, or trap | verdict |
| --- | --- | --- |
| 1 to 6 | storms | Passed, with 2,032,197 acknowledged events and 334 faults in all. Seed 1 first failed PR42 and PR56, for a SIGKILL from outside and a jump of the machine's clock. The judge was corrected, and the same record was judged again. |
| 77 | storms | Passed, with 360,172 events and 61 faults. |
| 11 | `empty-voter` | **Failed** PR1, PR16, PR18 and PR19 in one run of two: bug B1. |
| 11 | `old-voter` | **Failed** PR1, PR4, PR16, PR18 and PR19 in both of two runs: bug B2. |
| 11, 12 | `forgotten-producer`, `forgotten-after-a-cut` | Both **failed** PR2, PR21, PR22, PR23 and PR33: bug B3. |
| | `kept-voter`, `remembered-producer` | These controls passed. `kept-voter` first failed PR2, because the check's own consumer read records again at the same offsets; the topics held each once. |
| | `frozen-through-replace` | Passed, on Kafka 4.4 and on 3.9. |

## Later runs
| build | seed | seconds, or trap | verdict |
| --- | --- | --- | --- |
| `6bfbb9f` | 9101 | 160 | Passed, with 253,571 acknowledged events, 89,246 reads and 47 faults. |
