# A slow Kafka makes wider windows, and no gap

## The problem
A poll gave each of its steps 0.2 s, and any window over 0.4 s was a gap. So a Kafka 70 ms away, a request quota, or 2,100 partitions made everything a gap, in calm and unreported ([OS1](../bugs/bug-OS1-a-distant-kafka-makes-everything-a-gap.md), [OS2](../bugs/bug-OS2-a-request-quota-makes-gaps.md), [OS4](../bugs/bug-OS4-a-wide-input-spoils-the-ticks.md)). Unanswered polls also passed for outages, which excuse early timestamps.

## The design
A gap is a time in which no node was waiting for an answer that came. Width alone does not make one.

- `AnswerTimes` learns how long Kafka takes, from late answers too. A step waits twice the slowest answer of the last 10 to 20 s, and longer while a broker says that it throttles. One late answer raises that at most fourfold, so a single stall stays an outage.
- These questions have connections of their own. Behind the node's other queries, a round of six requests took 900 ms at a round trip of 70 ms.
- A tick says how long its writer waited. A step in which the writer was paused counts for nothing. A window is watched if those waits explain its width. A range counts the same for its own windows.
- A watched window gives its end's cut, which misses nothing.
- Over 1 s, the timestamp may bring that cut nearer, to 0.4 s after itself. It does so only while no sender's or table's timestamp has contradicted a window.
- Each gap that is left goes to the log, and to `status` for 15 minutes. It is no problem there, since every full stop makes one and nothing can be done about it afterwards.

## Options
| option | verdict |
| --- | --- |
| No patience at all | Not built. One broker that hangs would widen the windows of every partition. |
| Consecutive ticks of one writer prove a watch | Not built. A paused controller's ticks are consecutive too, and sound events would get the rows of the pause's end. |
| Overlapping rounds | Not built. It would narrow the windows of a distant Kafka, but spend more of a quota, and the 0.4 s would still decide. |
| Always the window's end | Built first. With sound clocks, 17 of 19 windows got later prices at a round trip of 220 ms, and 18 of 19 under a quota, although their timestamps were right. |
| The end, narrowed by timestamps that fit | Chosen. Those two tests have no later price. |

## What it costs
- A lookup can see rows that are later by up to its window. That is at most 1 s, unless some clock has been seen to be wrong.
- In a window of over 1 s, a clock that newly falls behind by over 0.4 s, and by less than the window, can miss changes until one of its records is stamped before its window. No system could know better: the same offsets and timestamps come from a sound sender.
- A broker that steadily lags the others by up to 1 s widens all windows. One that lags by more puts only its own partitions in a gap.
- A Kafka that slows at once, before any quota is announced, looks like an outage for a round or two. That is a gap, and is reported. 
- A backlog waits while its ticks cannot be read ([OS3](../bugs/bug-OS3-unreadable-ticks-are-a-silent-gap.md)).

## Wrong guesses
- **"Each poller can learn by itself."** A worker polls a table only when a record needs it, so the first record after Kafka had become slow lost its table. A node's questions now share what they learn.
- **"A step that waits out a quota needs no test of its own."** Its planted bug survived, and the stricter test then failed without it. The stopwatch read the clock twice, and a timer that fired between the two readings ended the step.
- **"Only the confirmations can mistake distance for an outage."** Once a range also sampled its followers ([RD3](../bugs/bug-RD3-a-followers-stall-stops-a-join.md)), a real join at 70 ms missed all 140 slow events again, unasked. That sample had a fixed 0.2 s too, and now follows the answer times. The simulator's samples took no time, so no test showed it. They now do, for `NeedlessQuestionsTest.butADistantKafkaIsNoStallAndExcusesNoSlowClock`.
- **"Complete ticks will cure a quota."** They end the misses. But a round then takes six seconds, and beside a slow clock that is how late the rows are.
