# Timers in processing time take their place among the events

## The problem
A timer fired as soon as the time of day had passed it, before any event of its range. After a stop that gave [wrong answers](../bugs/bug-RP7-silence-after-a-stop.md), and on a full worker it [starved the events](../bugs/bug-ST1b-starved-by-timers.md).

## The design
A range has an input clock: the time of day up to which it has processed the job's input. A job's timer fires when that passes it. [The protocol](../../docs/protocol/time.md) has the steps.
One rule mends both bugs. A timer waits for the events before it, and an event waits only for the timers before it.

## Options
We built one design. The others were rejected by argument, and have no figures.

| question | rejected | why |
| --- | --- | --- |
| How does a range know that it is behind? | By the records' timestamps | They are the senders' clocks. |
| | By its queue and its last read, and ask only then | A worker that was paused has an empty queue and a read under way. Telling that from calm takes a threshold. So it always asks, which costs a round trip. |
| | By the end in each read's answer | An idle read waits half a second, and a deposed leader or a follower gives an old end. |
| | By the confirmed end, as joins do | An open transaction would hold every timer. |
| How does a later stage know? | By the joins' marks of progress | A sender must go on after 30 s without its input. A join must not take that for progress. |
| | By giving up after 30 s without a mark | It could not tell an outage from a backlog of ten minutes in an earlier stage. |
| | By marks all the time | An idle job would commit for ever. Marks are sent on a wish, which timers share with joins. |
| How are prompt timers found behind a million that wait? | Under other names | That changes savepoints and exports, and each cancellation would delete two cells. Two filtered queues read each cell twice instead. |
| How is "due when set" remembered? | In memory | A failover between the event and its timer would let the key's next event go first. The mark is a hold that holds nothing, which earlier builds and exports already carry. |
| A prompt timer behind a waiting one of its key | Fire the waiting one too | That is the wrong answer again. In a job that had kept up, the prompt timer would have come first anyway. |
| Which prompt timers go before an event? | All that are due now | A timer at a fixed rate is due when it is set once it lags by a period, so it would starve events as before. |
| | Those that were due when the event came to the head | Each event would then wait for the whole lag. |
| | Only those that were due when it was read | A key's next event could pass a timer that was due when it was set. So the event's own key group goes by the present. |
| A timer that is set for the very present | Leave it to the next reading of the clock | The time stands still during a turn, and for an event that was started ahead. So the key's next event often went first, also before this change. |
| | Move the clock on | Other keys' timers would then go before events that have already made requests. `JustDueTimers` keeps such a timer for its own key instead. |

## What it costs
A million timers fell due at once on two workers that shared four cores of a very busy machine. The builds ran in turn. All had fired after 5.3, 4.5 and 4.5 s before the change, and after 4.5, 5.6 and 5.8 s with it.
We tuned it afterwards, and did not repeat that run. In a loop in memory a timer took 3.3 to 3.9 µs before the change, and 3.6 to 3.7 µs after the tuning.

## What remains
- A range that has only one key group can still be starved by timers at a fixed rate, if they alone need all its time.
- A worker whose clock is behind delays the timers of later stages by as much, up to the second at which the brokers overrule it.
- The patience of 30 s and the last stable offset, which the table above defends, were mistakes. [Both are gone](only-evidence-moves-the-input-clock.md).

## Wrong guesses
The simulator's checker of marks took every record without a key for a watermark, and failed 118 of 120 seeds on the new mark.
A timer from `JustDueTimers` was first given its event's time of day. Where the clock had stepped back, its call then saw a time before its own, in 2 of 50 seeds of `JITTERY_ALARMS`.
