# Rows that are not in time order

## The problem
A user's trial of a table of tariffs found three wrong answers. `TariffsTest` and `VersionLoadTest` hold them.

1. A snapshot in key order has a recent row early on, so nearly all the others are late. A late row counted only from the watermark that it met, so a backfill found no tariff.
2. A price for tomorrow was a dead letter if any stage of the job had a time to live in event time.
3. A late row took only the branch that led to its table. A check in another branch, which would have rejected it on time, never ran.

## Key order
The options that lost were judged by reasoning, and not built. Nothing here was timed.

| option | result |
| --- | --- |
| The backlog moves no watermark | The backlog's highest time is lost at a move, so a table without `idleAfter` would never release its join. |
| A range's watermark rises as usual, but it sends none on until it is through its backlog, and late rows keep their times meanwhile | Chosen (`VersionLoads`). The log and the backlog's logged end decide every answer, and checkpoints need no new field. |
| The join dates every late row back as far as its own watermark allows | It also mends a snapshot that is written after the job began. But answers then depend on which side is read first, against PR32. |
| The same, only for a table with `idleAfter` | Chosen as well. The clock already decides which of its rows are late. It needs a time field, since a late row does not carry its Kafka timestamp to the join. |

The first choice costs state: the join holds the table's whole backlog, and the stream's records, until the load ends. Other later stages of the table's source wait as long.

A job from a savepoint has no such load, because its join has a watermark already. That includes a savepoint taken in the middle of a load.

## Tomorrow's price
A time that is far ahead is now refused only where it can reach an expiring state. A row's time ends at its join, since results have the stream's times.

## Checks
Late rows had a second graph of sinks, which held only the branches that lead to tables. It had already caused [TE2](../bugs/bug-TE2-late-row-mapped-twice.md) and
[TG3](../bugs/bug-TG3-late-rows-in-the-order-of-the-joins.md). That graph is gone. A late row takes the stage's only graph in a context that keeps nothing (`LateCall`), and only the way to a
join unwraps it. A check that needs an operator's state still does not see the row, since no late event may reach that state.
