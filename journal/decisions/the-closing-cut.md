# The cut at which a graph closes

A drain left nothing in the topics between stages, but operators still held records. Only the chosen options were built.

| option | verdict |
| --- | --- |
| Release a join's events once all its senders have stopped | An event would miss changes that were acknowledged before it was sent. |
| Number the streams before the tables | Savepoints and ids go by the order of the stages. |
| Let a `Stop` name stages ahead of their turn | Chosen. A job without joins drains as before. |
| Raise the watermark to empty an operator | It publishes partial windows, and joins with rows that are yet to change. |
| Refuse every drop of an operator that can hold records | It would stop drops that lose nothing. |
| Ask the ranges, and refuse if they hold any | Chosen. The first timer tells, so no state is scanned. |
| Let `latest` mean "where the dropped stage stopped" | It is how one skips a backlog. It got a floor, and `resume` is the new word. |

No order empties a join whose two sides come from one stage: reading on for the table brings more events. Such a change waits for a quiet moment.

A savepoint cannot be emptied. A restore already refuses other stages, another wiring and another format between stages, so it needed no new rule.

## A new meaning under the same format
An operator that waits for the watermark cannot be emptied, so new code finishes its records. If that code counts in cents where the old counted in euros, a held 7 becomes 7 cents, as a stored sum would.
Code that only computes the same amounts in another way looks the same from outside, and must be let in. So the codec has to say it: a new `format()` is refused unless it reads the old one, and can then convert. `ChangedMeaningTest` has all three cases.

`closing.pml` models held events and closing offsets. It was written after the code, and found nothing new. `ClosingCutTest` and its planted bugs cover the code.
