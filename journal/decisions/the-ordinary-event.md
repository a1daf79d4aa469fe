# What the fixes after 47b3386f1 cost an ordinary event

Many fixes of wrong answers had added work to the path of events, and none had been timed. Stages behind a `keyBy` note each sender's key and offset, joins and lookups go by ticks,
timers wait for their input, and each fetched batch notes its producer. **We expected to find a regression and mend it, and found none that shows above the noise.**
[The runs](../runs/events-against-47b3386f1.md) have every figure. Profiles of the two-stage job, and of four patterns with timers, show no large part that we could trace to those fixes.

## Where the time goes
This is one worker of `367eede87` with the plain job and 200,000 meters, on four cores of a busy machine, which it shared with its broker and its load. The profiler adds a little.

| µs an event | in a backlog | at 15,000 events/s |
| --- | ---: | ---: |
| the job's function, with its codecs and its reads of state | 2.1 | 2.8 |
| the rest of a call: its writes, its outputs, and waiting for its key's memory | 1.8 | 2.6 |
| sealing commits | 0.2 | 1.0 |
| the rest of the engine's thread: Kafka's answers, ticks, heartbeats, reads over HTTP, and sleeping | 0.7 | 5.4 |
| zstd | 0.7 | 1.9 |
| the rest of the Kafka thread | 0.4 | 5.2 |
| flushes and merges | 1.5 | 2.1 |
| the collector | 0.6 | 0.4 |
| the network's thread and the pause meter | under 0.2 | 1.1 |
| the compiler | 1.1 | 3.3 |

The same job on a hash map [costs 1.8 µs](near-the-hardware.md), so a backlog costs four times the roofline and a steady rate ten times. Both profiles are flat.
At the steady rate the engine's thread woke 226 times a second, the Kafka thread 286 times and the pause meter 98 times. A commit takes three requests, and each request wakes the Kafka thread twice.

## What we did not build
Each figure is the most that the profile allows, out of 26 µs at the steady rate. We timed none of them.

| option | at most, µs | why not |
| --- | ---: | --- |
| Write a request to its socket at once, and spare the selector a round | 0.4 | It would pass by the selector's own new logins with SASL. |
| Do not wake the loop for the acknowledgement of an output | 0.2 | A release in a move waits for just that. |
| Have the pause meter look every 25 ms, and not every 10 | 0.2 | It would miss the shorter pauses, which then count against a request or a worker. |
| Loops in place of the streams and lambdas of a step | 0.3 | They are spread over dozens of methods, of which the largest takes 0.08. |

The first version answers in 19 ms and this one in 36 chiefly because [commits are now 25 ms apart](cost-of-an-event.md). `latency-objective` trades that back.

## Timers
An event that sets a timer in event time, with that timer's firing, costs about 24 µs, where one that changes a value costs 3.5. That was so in 47b3386f1 too.
Writing the timer's cell took 2.9 µs and deleting it 4.0. Timers fire in the order of their times, so two in a row are seldom in one key group, and each gets a range deletion of its own.

| change | in the profile before, µs |
| --- | ---: |
| A key with a tree of pages remembers the last two that it found. A row of timers is written at its end and deleted at its start. | 1.1 |
| The names of range deletions are made and written by loops. | 0.4 |
| A position with no leads gives its watermark without a lambda. | 0.05 |

They were timed only together. With both builds at once on the same four cores, `event-timer` went from 23.3, 19.6 and 21.7 µs to 23.1, 17.9 and 19.1.
In turn on another machine, whose host was noisy, the medians of each run's three JVMs went from 26.9, 30.2 and 30.3 µs to 26.4, 28.1 and 27.4. `time-order` went from 28, 38 and 34 µs to 26, 33 and 32.
**That is about 7%, and no more than the old build's own runs differ.** `processing-timer` showed nothing: 15, 22 and 21 against 20, 21 and 20.

We also wrote a joined record's codec without its two lambdas, which had 0.3 µs in the profile. `as-of-join` went from 37.0, 41.0 and 39.2 µs to 35.6, 41.2 and 38.5 with all four changes, so we took that one out again.

**What is left.** One deletion for each key group in a commit, in place of one for each timer, would save most of the 4 µs in a backlog, and some of the flush's 2. It would save little at a steady rate, and it changes what a commit holds.
