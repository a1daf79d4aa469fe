# A second reading of the changes since `f82a90be`

A tester who wrote none of these changes tried to break them. Everything ran on four cores, of which the host withheld up to 60%, so no time here is a measurement.

## Failed runs
| run | what happened | outcome |
| --- | --- | --- |
| `RandomStateTest`, seeds 3 and 6 | Ranges stood still for over 600 simulated seconds | Fixed; see [below](#tiny-spans) |
| `chaos --seed 77001` on `e85a3c54`, 150 s, 300 events/s, with reassignments, a deposed broker, and compacted, purged and expired outputs | All 110,737 events were right through 18 faults. P7 failed: four ranges at rest kept 87 files on disks and 78 in the store, where 64 are allowed | It passed [after `7a96b561`](third-reading-after-f82a90be.md), which merges fragments. The run had 15 splits and merges. Compaction limits the depth of layers, and never merges those that lie side by side, as was so in `f82a90be`. That is the likely cause, but it is not proved |
| `RecreatedOutputIT`, once in CI | A skip gave up results that had only been held back | Fixed, as [O4](../bugs/bug-O4-held-results-count-as-in-doubt.md) |
| `simulate --job OUTPUTS --seed 7`, with the fix of O4 | The operator resent records to a topic that had been created again. The job reported them as repeats, truly, and the simulated operator never accepted that | The operator was mended; see below |
| `LostTailsTest.aWorkerThatWasSeenToExitIsNotWaitedForOnceItsAddressHasGoneSilent` | The leader fenced a killed worker between the closing of its connections and the refusal of a new one. It never counted that refusal, and so waited for the worker's last batches | Fixed: a refusal counts for one tick after the fence |
| Five joins in one job, through a grow, a pause, an outage of 7 s and a shrink | Of 13,040 events each, `joinAsOf` and a `join` with a transactional table got all right. A `join` with an aggregated table gave 2 a later row, during the pause | Probably the rule for events with old timestamps, which took a sender's delay of 5 ms for a wrong clock. [That is fixed](../decisions/joins-that-are-behind.md#wrong-guesses). A second run did not repeat it |
| The same run | With `inTimeOrder()` before the stream, 797 events got the row of the time when their timer fired. With it before the table, 367 missed a change that was still held | By design |
| That second run, with two joins | 36 of 44,320 events got a later row. All were among the job's first | A job counted as new until it had noticed its stream's first record. [Fixed](../decisions/joins-that-are-behind.md#wrong-guesses) |

[The manual](../../docs/joins.md#which-row-join-sees) states the rule for timers.
The first draft of `RandomStateTest` also failed twice by its own fault: it gave no first order, and it did not restart the workers that it killed.

## Tiny spans
Each span was charged to the transfer's pace as a whole chunk of 256 kB, on both sides. Thirty orders in a row leave hundreds of spans of a few bytes.
After a kill, a range with piled spans is stopped until it has them all. The table gives the simulated seconds of a whole run. Seeds 3 and 5 have a pace of about 30 kB/s.

| | seed 3 | seed 5 | seed 6 |
| --- | ---: | ---: | ---: |
| a chunk for each piece | 3,210 | 973 | 839 |
| a chunk, with a refund when the piece has come | 31 | 589 | over 600 |
| the true size, when the piece has come | 29 | 39 | 90 |

The first row is of the draft that restarted no workers, on an earlier commit. The refund, which was not committed, lost because a node's debt for its own open request held up its answers to others.
So two nodes waited for each other until their answers were overdue.

## Found by reading and by odd inputs
- **A result's id named its writer by the producer id alone.** Those repeat on another Kafka, so a reader of a mirrored topic could drop new results. Ids now name the job too. No mirrored cluster was run.
- **JSON in the envelopes of EventBridge, SNS and outbox tables was read as nulls**, and a `LocalTime` dropped a date. These are now bad records.
- **Also in JSON, and [mended since](../decisions/exact-codecs.md):** an unknown envelope that shares a field with the type gives nulls. A `java.util.Date` takes 30 February, and seconds for milliseconds. A `Byte` key of 200 in a map is -56.

## Runs that passed
| run | |
| --- | --- |
| `verify/rolling-upgrade.sh` on `828bf9d5`, from `fcee1d77` with `LATEST_LEVEL = 0` | 15 restarts, 112 rescales, 363,035 events. It is the first run since the script [stopped using the earlier build's checker](../decisions/feature-levels.md) |
| `promises/check.sh 4101 160` on `b4122433`, with `RATE=300` | 23 faults, 111,576 events. Its one savepoint found no cut in the storm, so no restore was checked |
| A join after an outage | 40,000 of 40,000 |
| A grown table | 20,000 of 20,000. Grown twice, with tombstones: 6,000 of 6,000. Written by `CRC32` as well: refused, naming that hash |
| A change of leader in a table's load | The deleted row is gone |
| An unknown Avro id, `Long` to `long`, a narrowing import, `--all-late`, `noexec`, K23 with a real socket, 3,000 keys of 200 kB | Each as the changelog says |
| `RandomStateTest` | Seeds 1 to 130 |
| `simulate`, from seed 5000 | 16 each of `LEDGER` and `WORKING_SETS` |
| `simulate` on `5817c8e7`, from seed 7000 | 12 each of `STALLS`, `OUTPUT_IDS` and `JOINS` |
| With the fix of O4 | `RecreatedOutputIT` once. From seed 1: `OUTPUTS` 200, `STALLS` 30, `LEDGER` 20, `OUTPUT_IDS` 12, `MAINTENANCE` 12 |
| 20 planted bugs of joins, codecs, stalls and tokens | All caught, by seed 12 at the latest or by their scripted tests |

Not run: the trials and traps of `promises/`, fencing tokens on real processes, and any repeat of the authors' figures for speed.

## The checkers that changed
| checker | verdict |
| --- | --- |
| `OwnershipChecker` | As strict. It allows one step back, from offset 0 with no checkpoint into a preload file |
| `RequestChecker` | Stricter by tokens. It forgets only an open read-only request of a released range, which is what `readOnly()` promises |
| `HangChecker` | Stricter: it also demands the remedy |
| `ResumptionChecker` | As strict for an operator's orders. The leader's own resumptions excuse nothing, unless one is logged right after an order |
| `ProgressChecker` | A little wider. `output-resuming` also covers the wait for a lower floor, which the text that it used to match did not |

## Tests that changed
- `ChangedCodecTest` passed only while its second worker joined before the controller had heard of the undeclared state. It now gives the operator's word, and still demands the block.
- `SmallHeapIT` demanded no problem at the moment when a backlog was done. It now allows only that the worker is behind, and then demands that this ends.
- `OutputOperator` now accepts a report of repeated results, but only for topics to which it has itself ordered a resend. `ExactlyOnceChecker` still judges every record.
