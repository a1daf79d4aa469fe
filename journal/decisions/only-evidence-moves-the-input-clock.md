# Only evidence moves the input clock

## The problem
A timer in processing time [fires behind the records that Kafka had when it fell due](timers-after-their-input.md). That rule had two exceptions. After 30 s without input the clock went on by itself, and an open transaction held nothing.
An outside test of 47b3386f1 got a wrong answer out of them in six ways, four of them with a sound Kafka: [KB1](../bugs/bug-KB1-timers-in-a-cut-from-kafka.md), [KB2](../bugs/bug-KB2-timers-and-an-open-transaction.md), [CO3](../bugs/bug-CO3-growth-in-a-backlog.md), [OD3](../bugs/bug-OD3-timers-pass-held-events.md), [OD5](../bugs/bug-OD5-timers-pass-a-question-about-growth.md) and [CD8](../bugs/bug-CD8-timers-pass-a-readable-backlog.md).

## The decision
The clock moves only on a confirmed end that the range has reached, or on marks. Both exceptions are deleted.

| rejected by argument | why |
| --- | --- |
| Patience only for failed requests | A job that is cut off cannot tell whether its senders are. KB1 and CD8 would stay. |
| A longer patience, or a setting | Any length is a wrong answer in a longer outage. |
| Going by the records' timestamps | A sender whose clock is fast would fire timers ahead of other senders' records. |

## Did the patience hide a hang?
We went through every way in which an answer could fail to come.

| case | what ends the wait |
| --- | --- |
| A question fails | It is repeated on each tick, and reported after three failures. |
| A question finds a growth, and so is never answered | The controller succeeds every range of that stage, and the new ranges ask again. |
| Kafka loses the tail that a step lies in | The range asks in every round, and a lower end replaces the steps beyond it. |
| The topic is deleted, or has lost records that were read | The range is blocked, and `reset-input` gives it a successor. |
| Records are held for a table or a turn | They wish for marks themselves, and no such mark waits for a timer of the same stage or a later one. |
| A savepoint, a change of the graph, or the job's end | None waits for a timer that waits for the input. |
| A stage is dropped | New terms begin, with the senders of the new graph. |

The search found no hang, but it found [KB2a](../bugs/bug-KB2a-timers-and-a-lost-tail.md). A job whose `--until` lies before its start in some partition looks like that bug, so its later stages fire no such timer before it ends.

## Marks go by the log
For [OP4](../bugs/bug-OP4-timers-in-a-rolling-upgrade.md), a worker sends marks to every stage that the log allows to have timers. That includes each stage with a window. Timers share their wish for marks with joins, which wish all the time, so a job with a join and a window would have sent an urgent mark to each partition with every commit.
A mark that no timer of the worker's own code awaits is therefore renewed only every 200 ms, and only while somebody wishes. A flag in the wish would have spared even those, but is a new wire format.

## What it costs
- A timer waits without limit for an unreadable partition, a blocked table or an open transaction, and so do the timers of all later stages. It cannot report an outage of Kafka.
- With transactional senders, a timer is late by up to the length of a transaction.
- A busy job with a join and a later window asks for its inputs' ends five more times a second, and sends as many more rounds of marks. We did not time that.
