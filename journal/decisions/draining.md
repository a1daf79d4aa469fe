# Draining on SIGTERM

**Problem.** A scheduler resizes and restarts a job by signalling its processes, and to us each signal was a failover.

**Options.**
- *A `preStop` hook that calls `repartition drain`.* It needs the operating token in every pod, and 120 pods make 120 plans, most of
  which hand ranges to a worker that is about to stop too.
- *The worker says that it is stopping, in each heartbeat.* There is nothing to log or to acknowledge, and a new leader hears it again.
  The controller gathers those that stop together into one plan. We took this. The same field says whether a spare is warm.

With nowhere to go, the controller fences the worker. That needed no new message, and closes the term properly. A drain leaves the
wanted size alone, or a rolling restart would shrink the job to nothing.

It runs in a shutdown hook, since Java has no supported way to catch a signal. So a second Ctrl-C does not hurry it, and the hook that
flushed the log had to become part of this one, or it would have closed the log as the drain began.

**Measured** once, for finding our way: three workers with 300 MB each at 15,000 events/s, with the broker and the load, all on three
cores of a shared machine. All 3 million answers were right.

| | worst second's p99, ms | signal to exit, s |
| --- | --- | --- |
| nothing happening | 49 | |
| SIGTERM, with a spare | 149 | 6.8 |
| SIGTERM, with none | 93 | 7.1 |
| a restarted worker takes its share back | 305 | |
| `kill -9` | 732 | |
| `rescale`, 3 → 4 | 147 | |

A drain costs what a rescale does. Three of its seconds were the gathering, which is twice as long on so few cores. Taking the share
back cost more; we suspect the two new JVMs, whose warm-up is cut short on such a machine, and have not shown it.

**The simulator** has it as a fault, `TERMINATE_WORKERS`, with deadlines that are often too short. `OperationsTest` counts the plans.
