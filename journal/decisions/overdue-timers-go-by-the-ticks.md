# An overdue timer finds its place by the ticks

## The problem
A timer in processing time is to fire before the records that Kafka took after its time. A range knew where that is only if it had asked at the time, and still remembered. So late payments cancelled their deadlines [after a move](../bugs/bug-SX2-later-events-after-a-move.md) and [in a long backlog](../bugs/bug-SX3-later-events-in-a-long-backlog.md).

## The design
Controllers already record the inputs' ends ten times a second for joins. They now do so for a job whose first stage has timers of its own, in the same format.
An event that was read over 0.4 s after the earliest timer fell due waits while `PastEnds` reads the ticks around it. Each tick gives the input clock a step. In calm no event is that late, and no tick is read.

## Options
Only the last was built.

| option | verdict |
| --- | --- |
| Hand the steps over with the range | It needs a new format, and nobody takes steps while a worker is dead. |
| Thin the steps evenly, and no more | The holes still grow with the backlog, so a cap would decide answers. We do that too, for jobs without ticks. |
| Go by the records' timestamps | A fast sender would fire timers ahead of saved records, which is the worse error. |
| Use the windows that joins have for each record | Their times are those of the progress clock, which a worker follows only in a job with a join. They also do not say whether the topic had grown. |
| Read steps straight from the ticks | Chosen. |

## A step must never be too late
That would fire a timer ahead of saved records. So a tick counts only if it denies that the topic had grown. Its time is the earliest of three: the progress clock, the controller's reckoning of the brokers' time, and Kafka's stamp on the tick. A clock that is behind only makes timers wait for more records, as they did before.

## What it costs
- Such a job gets a topic of ticks, and each controller asks for its inputs' ends ten times a second. That holds even if all its timers are in event time, since a stage does not declare which kind it sets.
- A range in a backlog waits for one read of the ticks for each 32 of them, which its worker's ranges share. We did not time that.
- If no tick has a record, the range waits 0.4 s for one, once for all of its backlog. If the ticks cannot be read, it waits until they can.

## Wrong guesses
- **"Two minutes of backlog will show SX3."** The simulated range asked less often than a real one, and the test needed four.
- **"A pause of five seconds shows that the last tick of a quiet comes late."** The worker was fenced meanwhile, and the tick was there by the time that it had its ranges back. The planted bug survived until the pause was under a second.
- **"Space the steps by the span that they cover."** One old step before a dense row would have cost nearly all of that row.
