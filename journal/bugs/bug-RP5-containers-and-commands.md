# RP5. Six faults of the launcher and the commands

**Fixed.** No answer was wrong. All were found in outside tests of 9d552cb60.

| | what happened | cause | fix | test |
| --- | --- | --- | --- | --- |
| RP5 | A record that exhausted the heap kept killing workers. | The launcher knew the directory for its mark only from `--dir`. | The worker tells the JVM's hook where it is, through an inherited file. | `OutOfMemoryMarkIT` |
| RP9 | A container lost a SIGTERM as it started, and took ranges. | Linux drops a signal that process 1 does not handle. | As process 1, the launcher stays and passes signals on. | `FirstProcessIT` |
| RP10 | With an endpoint, `AWS_REGION` was ignored. | The client forced `us-east-1`. | That is now the last resort. | `S3StoreTest` |
| RP11 | `check` objected to a job that starts. | It did not read the `controller` section. | It does. | `ConfigurationTest` |
| RP12 | Commands could not be given a trust store. | Most left out `TIDEWATER_TOOL_OPTS`. | All take it. | `FirstProcessIT` |
| US12 | A `demo` that broke off printed "589 WRONG". | Whatever had not come counted as wrong. | It is unfinished, unless the run came to its end. | `FiguresTest` |

For RP9, a trap alone would leave the JVM's first tenth of a second. A signal in the millisecond or two before bash reaches the launcher's first line is still lost.
