# Switches that are off by default

Beside each such switch, a comment says what it gains, why it is off, when to turn it on, and which page of the journal is about it.
This page is for those that had no other, and **none of them has a measured gain**. Each chooses a behaviour, and none is a faster path that we hold back.

| switches | why there is no figure |
| --- | --- |
| `--dry-run` and `--wait` of a plan, `--max-records`, and not waiting for a savepoint | They change what a command does for its caller, and nothing in the job. |
| `--watermark` of an import, `--use-all-workers` | Only the operator knows whether they are right. |
| `withUpdates()`, `earlyEvery`, `earlyOnEachRecord()` | They change which results a window gives. |
| Options of the benchmarks, the simulator and the fault checks that add a fault, a report or kept files; `TIDEWATER_NO_BUILD` | They change what a run measures or keeps. |

## The check before release 0.3.0
A script listed every boolean or optional option of a command, and every comment with "off by default". We read the variables of the environment, the chart's values and the API's new methods beside it.

- Seventeen comments named no page of the journal. They now name this one.
- Eight switches had no comment: the three of windows, `withUnknownKeyFields`, `--events-per-worker`, `--zone`, and the promise check's `IMPORT` and `HEIR_PARTITIONS`. Two of `ProtobufCodec` did not say what they gain.
- We did not count arguments that say what a command is to do or print, such as `--json`, `--ranges`, `--delete` and `--lift`.
