# Leaps in event time

A record of today in a backfill of last week [made the rest late](../bugs/bug-KN5-one-wrong-time.md). The same log can come from a sound record and late deliveries, so no rule is right for both.

| option | verdict |
| --- | --- |
| A default step | Not built. Sparse partitions would fall ever further behind. |
| Ignore a time that the next records contradict | Not built. It is a guess, and the watermark would depend on when a range reads. |
| Ask at every leap, or wait until records follow | Not built. Every quiet night would stop a job. |
| Look only within the batch | Not built. Ranges cut their reads differently, so they would disagree. |
| Look ahead in the log, and ask if it goes back | Chosen. Looking only makes a range wait, so checkpoints need nothing new. |

## The rule
A majority alone would miss a wrong time that the input soon catches up with, so a lead of 16 counts too. Records that were late anyway, and bad ones, have no vote.
A range that keeps up needs that lead, since a sender's batch of one new and one old event is ordinary. The minute is what sound clocks may differ by. The 16 and the 256 are choices, not measurements.

## When ranges differ
One range may commit a leap before anything follows it, and another of the partition read it later. To skip the record then would give the partition two watermarks.
So the leader answers for the operator, and the job gives the results of one that kept up. Below feature level 2 it cannot, and the later range asks.

## Not built
No order keeps a record and drops only its time. Such an event could expire state in event time, as one from the future does. The dead letters keep a copy, and a step keeps the event.
