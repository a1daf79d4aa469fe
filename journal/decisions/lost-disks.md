# A worker with a million keys loses its disk

## The problem
A failover of 49 GB took 78 s, and 7 of its 40 ranges restored no [working set](working-set.md). An outside test of 9d552cb60 then found sets that lacked a fifth of their keys and stayed so.

## Why a set was lacking
| cause | now |
| --- | --- |
| Loads were counted from the end of a pass, so a key that loaded behind it was neither saved nor missed. | They count from its start. |
| Anything under a 32nd of the file was never made up for. | The share that is borne falls with the file's age. |
| The first range that was due went first. Once all the passes together took over 45 s, the last ranges never had a turn. | Missing sets go first, and then the one that has been due longest. |
| Nothing was saved before a range had landed, or while its worker had any bytes to move. | A range saves once its cache is warm. In a move it does so only if its set is lacking, and the loop is half idle. |
| A set that the store had lost was replaced only when the entries had grown by half of it. | A missing set is due at once. |

The third and the last were found by reading. A range that began with no set also read its own first one back into its cache, which cost 2 µs an event for two minutes.

`status` has a line for a lacking set, and no problem. A job that uses more keys than its cache holds always lacks some, and is healthy.

## The benchmark
`bench/lost-disk` has a million meters, but by default only 192 of each one's 3,360 slots, so that it fits a small disk. A short history of the same size would not do:
a reading looks at three places in a full one, and would find two of them empty.

[The next page](a-failover-in-one-round-trip.md) has where the time of that benchmark went, and what was done about it.
