# How many pacers, prefetchers and watchers remain

At `9d552cb60`, small mechanisms had piled up in the engine, and we meant release 0.3.0 to have fewer. **It has more.**

These are the classes of the engine's main sources, at `9d552cb60` and at `b45f594d4`, sorted by their class comments. A class can hold several rules, so this is a rough measure.

| classes, with their lines | `9d552cb60` | 0.3.0 | gone | new |
| --- | ---: | ---: | --- | --- |
| pacers | 10 (1,001) | 11 (1,031) | `TransferRate`, `YieldTrial`, `LoadWindow` | `CopyBudget`, `LinkRate`, `BatchPacer`, `BatchBudget` |
| prefetchers and warmers | 14 (1,470) | 18 (2,223) | none | `KeysAhead`, `TimerScan`, `FirstDownload`, `BriefRequests` |
| watchers | 20 (3,108) | 22 (3,352) | none | `ReportWatch`, `WorkingSetWatch` |
| the whole engine | 833 (101,072) | 974 (121,547) | | |

- **The other pacers** are `MigrationThrottle`, `MovePace`, `CopyRank`, `SourceRelief`, `CommitDelay`, `UploadPace` and `StateWaitTracker`, which was `Lateness`.
- **The other prefetchers** are `ReadAhead`, `Prefetches`, `LayerPrefetch`, `BulkLoads`, `Rehearsal`, `UsualMisses`, `WarmOwners`, `ConnectionWarmup` and its handler, `WorkingSetCopy`, `WorkingSetRestore`, `WorkingSetScan`, `WorkingSetSaver`, and `LocalCacheReuse`, which was `Homecoming`.
- **A watcher** is a class whose name ends in `Watch`, `Monitor`, `Guard`, `Audit` or `Scrubber`. The classes that judge a worker's health are not among them, and none of those was deleted either.

## Why
Only the pacing of a move's copy became simpler: [nine rules went, and eleven remain](copies-in-idle-time.md#what-it-leaves-of-the-pacers). The two pacers of batches came with the wide `keyBy`.

We guessed that half of the prefetchers could go. We [switched five off in turn](cold-reads.md#the-prefetchers-that-remain), and each had a load that needed it. The others were not tried, and nobody looked for a watcher to delete.

We also guessed that recording the order of the inputs would delete the guessing from timestamps. A job at feature level 2 and a backlog in a gap still need it, so `StampRule` and its neighbours stay beside the ticks.
