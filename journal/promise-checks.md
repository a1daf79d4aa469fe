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
| `a7d61e6` | 9102 | 160 | Passed, with 244,138 events, 88,851 reads and 47 faults. |
| `a7d61e6` | 9103 | `old-voter` | Passed. The check's own consumer read 19,764 records again at the same offsets, which the judge allows, as in `kept-voter` above. |
| `a7d61e6` | 9104 | 160 | Passed, with 308,444 events, 123,085 reads and 37 faults. |
| `559b7dc` | 9105 | `empty-voter` | Passed. `6bfbb9f` failed this trap in only one run of two, so one pass proves little. |
| `9adbf15` | 9106 | `forgotten-after-a-cut` | Passed. |
| `9adbf15` | 9107 | 160 | Passed, with 273,348 events, 110,923 reads and 38 faults. The worst second of the shrink had a p99 of 1,282 ms, against 291 when steady; that second can include the storm's first fault. |
| `9adbf15` | 9108 | `forgotten-producer` | Passed. |
| `7595972` | 9110 | 80 | Passed, with 182,599 events, 86,134 reads and 31 faults. The worst second of the shrink had a p99 of 3,581 ms, against 364 when steady; that second can include the storm's first fault. |

The trap `frozen-through-replace` and the controls have not been run on these builds.

After the loss of every node and disk, the job came to rest in 24 and 25 s on `6bfbb9f`, in 19 s with seed 9102, and in 37 to 53 s with seeds 9104, 9107 and 9110. The seeds have different settings and the machine's
load average reached 111 on 32 cores, so we do not know whether the engine has become slower at that.
