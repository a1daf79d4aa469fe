# The runs that came with the changes after 00a6ff5ef

All ran on one machine of 32 cores, at a load of 30 to 155, so none is a measure of speed. Most scripts on real processes ran once for each fix.

## What passed
| run | build | result |
| --- | --- | --- |
| `verify/rolling-upgrade.sh` under load, a node at a time: up, back, up, and then to level 4 | 47b3386f1 and 440d74830 | every event counted once |
| An outside test of the changes to the cache, the files and the moves, against a model of the state, with kills, cuts and a way back to the release | 7ed8bc4dd, and 440d74830 in 3 of 14 runs | No find in 1.87 million events. One more run met its time limit in a restore. |
| An outside test of the fixes | 7ed8bc4dd | CD6, FY5, TD7, TD8, HL1, TE1b, TE5b, TF1b and TF3b held. FT1, FT2b, FT3 and FT4b were found. |
| An outside test of moves with large keys, many timers, heaps from 256 MB, erasures and serdes | 440d74830 | Moves, timers and heaps held. FU1 to FU4 were found. |

No outside test has tried the fixes of TE2b, TE6b, GT1, SW1, TF7b, FT2b, FT4b or FU3, or HL2's refusal.

## What failed
| run | what failed | what came of it |
| --- | --- | --- |
| The first 41 of 142 batches of tests, on 5445afdfe | `ReleasedApiTest` | `SentRecord`, which only the engine makes, has gained a component. The changelog has the step. |
| The same | `ChaosIT`, with timers, windows and joins: 457 results had not come 120 s after a storm | Its cores were 98% busy, over half with other work, and its one worker's engine ran for 27% of the time. It caught up 10 s later, and every answer was right. Starvation is likely, but was not proved. It passed on a556b636d. |
| `PlantedBugsCompileTest`, on 5445afdfe | Two planted bugs no longer fitted their code. | Both were planted again. |
| Most tests, on a556b636d | `LEDGER`, seed 1373: a worker was on probation at rest. | [SO1](../bugs/bug-SO1-a-refusing-output-makes-a-worker-look-slow.md) is fixed. |
| The same | `MENDS`, seed 54: a mend got no verdict. | A worker's clock was still wrong after the storm, which blocks state with a time to live. The simulation now sets the clocks right when its faults stop, as the others do. That change had no second reader. |
| The same | Two planted bugs were not caught: `give-a-record-a-cut-from-after-its-gap` and `sweep-rows-as-soon-as-an-outage-ends`. | Their tests no longer met them. Each has a new case, and the old ones stay. |
| All tests, on dcf8235e4 | `ChaosIT`'s short storm: a run had no good copy left, and one partition stopped. | The test itself had damaged a repaired object, which is [FB1](../bugs/bug-FB1-ending-a-fault-damaged-a-repaired-object.md). |
| The lint, on 440d74830 | A parameter's type | Fixed. |
| `SCANS`, seed 1, and `LEDGER`, seed 109 with a move's new paths forced on | A read seemed to have too many events. | The answers were right. The checker did not know that a read now names a key's new partition. [A second reader](second-reading-after-00a6ff5ef.md) accepted its change. Seed 109 was not run again. |
| `TWINS`, seed 322 | [TE1b](../bugs/bug-TE1b-a-straggler-spoils-a-gap.md)'s first fix did nothing after a restore. | Fixed. |
| `TWINS`, seed 321 | An excuse for wrong clocks had hidden a bug. | [WC1](../bugs/bug-WC1-a-slow-worker-cannot-order-a-gap.md) is open. |
| FJ1's script | Its sender is a new producer, and only the case of one producer is fixed. | [FJ1](../bugs/bug-FJ1-stamps-overrule-a-growth-in-a-gap.md) is open. |
| TF5b's script | Reads still name an internal offset. | [TF5b](../bugs/bug-TF5b-registry-keys-name-an-internal-offset.md) is open. |
| TG1b's script with a table that is behind, three times | The first fix of FT1 made an added table count as read. | Fixed, and it passes. The simulator has no test of that slip. |
| FT3's script | Its fix stopped a sound job, and was taken back. | [FT3](../bugs/bug-FT3-an-accessor-copies-enums.md) is open. |
| FT4b's script, one of three runs after its fix | 24 windows of one key got later rows. | [FT4b](../bugs/bug-FT4b-the-last-tick-before-a-gap.md) is open. |
| `TWINS` with `LOOKUP_BY_A_TIMER`, seed 415 | It fails at level 2, and in the same way on 00a6ff5ef. | Not traced. It is in [the leads](../bugs/leads.md). |
| `GapsInTheTicksTest`, `BroadcastClocksTest` and TE5b's script, with the first fixes of GT1 and TE5b | Later rows, and missed changes | The engine was mended, and one test [has another timing](second-reading-after-00a6ff5ef.md). One event 1.2 s late is in the leads. |
| TG1b's script with a table that starts at its latest record | It fails as on 00a6ff5ef. | [FU4](../bugs/bug-FU4-latest-passes-over-an-added-erasures-table.md) is open. |
| TF6b's script with a heap of 320 MB, three times | The fix of scans left a second cause in flushes. | Fixed, and it passes three times. |
| Outside tests of 00a6ff5ef, three runs | Lookups saw rows from 1.1 to 1.7 s later, on overloaded cores. | Not traced. |
| The same, two runs | One shrink was slow, and one fault was 47b3386f1's own. | Not traced. |
| An outside test of 7ed8bc4dd, two of four runs | With slow calls, a growth of the input, a rescale and a kill, the job never caught up, and reported stalled reads. | Not traced. It is in [the leads](../bugs/leads.md). |
| The same, one run | An import that added a join gave its backlog the latest rows, 236 of 360. | Not traced. It is in the leads. |
