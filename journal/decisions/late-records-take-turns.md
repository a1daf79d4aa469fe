# Late records take their turns at windows and joins too

[An erasure](late-records-and-erasure.md) places a late record at the watermark that it met in its own partition. Windows and `joinAsOf` still went by their own stage's watermark, which depends on timing
([KN12](../bugs/bug-KN12-results-that-depend-on-timing.md), [ER1](../bugs/bug-ER1-erasure-without-a-sound-mark.md), [TW1](../bugs/bug-TW1-late-records-behind-a-join-as-of.md), [TW2](../bugs/bug-TW2-correction-before-its-closing-result.md)).
They now use the same marks. The options that lost were judged by argument.

## How long a window holds a record
| option | verdict |
| --- | --- |
| Until the watermark that it met. | Every correction would wait for the slowest partition. Chosen only if an erasure follows, which waits that long anyway. |
| Until the window has closed. | Chosen otherwise. A correction of a closed window still comes at once. |

A record is held for each window by itself, so that it keeps its place in a sliding window that was still open at its source.

## Where
| option | verdict |
| --- | --- |
| A new declared state. | The released build would not declare it, so a job could not go back to that build. |
| An undeclared state. | Every later upgrade would need `--same-fields`. |
| The timer's tag. | No check of formats looks there. |
| The window's own map, as the aggregate of one record. | Chosen. It needs a merge, so other aggregates take a record as it arrives. Reads by name and exports show the cell under a number below -2^62. |

## When not to wait
Windows now [hold in every job](every-window-holds.md). This is the rule below feature level 3, and for joins.

Behind a `keyBy`, a `reduce` numbers the records of several partitions as they come. To sort its results by their marks would put a count of 6 before that of 5. `Arrival` finds such jobs.
Their windows hold nothing, and their joins keep each mark beside a record that waits among the others.

## Cost
Marks now travel in every job that has allowed lateness and a window or `joinAsOf`: 24 bytes for a late record, and for any record of a partition that was gained.
A held record costs one cell and up to two calls of timers. None of this grows with the number of workers or output partitions. It was not measured.
