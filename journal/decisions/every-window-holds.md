# Every window holds its late records

## The problem
A window [held a late record](late-records-take-turns.md) as the aggregate of that one record, and merged it in later. That left out two kinds of job ([KN12](../bugs/bug-KN12-results-that-depend-on-timing.md)).
An aggregate may have no merge. And behind a `keyBy` and a `reduce`, records build on each other, so a held count of 5 would come after the count of 6.

## The options
Only the last was built. The others were judged by reading the code.

| option | what it gains | why not |
| --- | --- | --- |
| Hold the record before the window, and its key's later ones behind it | One rule for every window. | A record from a slower partition still passes the held one, so a window that keeps the latest count ends on 5, where it ended on 6. It also needs a codec, which a window at its source may lack. |
| Hold it before the `reduce` | The order is one that the partitions could have had anyway. | That stage has no timers, and its ranges may cut key groups. Its other branches would stall with the slowest partition. A later `join` or lookup would see the row of the release, and not that of the sending. |
| Keep a snapshot for each held record, and add every passing record to all of them | It is exact, and needs no codec. | It is quadratic for a busy key in a backlog. |
| Keep only the total in the order of arrival | The closing and last results are right, with one more cell. | The corrections between them would differ from those of a job that keeps up. |
| Keep that total, and give each correction the best that is known | Nothing on time waits, and it is linear. | Chosen. |

## What a correction is made from
At first `HeldCorrections` took a merge, the record itself, a snapshot of the total for a key with one sender, or else the whole total. That last way showed later corrections early
([KN12a](../bugs/bug-KN12a-corrections-that-show-later-records.md)), and [has been replaced](corrections-without-a-codec.md).

Behind a `keyBy` and state, the last correction always gives the total, so the last result is the one that such jobs had before. For an aggregate that does not care about order, that is no difference.
For one that does, a correction before the last can have an earlier record after a later one.

## Where the record lies
A declared state would keep a job from going back to the released build, and an undeclared one would make every later upgrade ask for `--same-fields`. So the bytes are in a state of the engine's, like a join's.
No upgrade checks their codec there. Each record therefore says which codec wrote it.

## A wrong guess
**"A stage leads to a later window, or it does not."** A chained window then counted as leading to itself, and its corrections waited for the slowest partition. `StagePlan` now goes by depth.

## Cost
A window with allowed lateness looks for a total once for each record. A held record costs one more cell, in the index. While a window has a total, each of its records is added twice. None of this was measured.
