# Telling a dead machine from a paused process

## The problem
A worker that lost power cost 2.1 s, and one that lost it together with the leader 7.1 s. A lost zone cost 10.9 s where a plain relay needed 3.1.
The timeouts ran one after another: the standby's began afresh after Kafka's trouble, and as leader it gave every worker 3 s more. It also took the lost ranges to be empty.

## Options
| option | verdict |
| --- | --- |
| a shorter `failure-timeout` | A collection or a crowded core stops a process for a second often enough. Not built. |
| workers vote on the leader's silence | It helps only with the leader, and a paused leader looks the same. Not built. |
| **a bare TCP connect after two missed heartbeats** | The kernel accepts for a paused process, and nothing answers for a dead machine. It costs nothing while all is well. |

The knock brings a worker's fence from 1.5 s after its last heartbeat to 0.9 s, and a standby's claim from between 2.25 and 3.75 s to about 1.15 s. The standby's roster removes the new leader's 3 s.
The price is that a cut between one worker and the leader now needs to last only 0.9 s to cost a failover.

## Wrong guesses
- A knock was trusted once the leader had heard half the workers for a timeout. A new leader that reached its workers one by one then fenced the last two. It must now have heard half ever since the worker fell silent.
- That rule failed on real processes: taking over held the leader's thread for 622 ms, so it had heard nobody lately, and it waited the old 3 s. Its own pauses no longer count as deafness.
- After its broker came back, a standby lost time in reads that waited at the end of an empty log. It now probes during the trouble.

## Where a failover's time goes
A kill is noticed at once, and still cost 2.7 and 3.1 s with 50 MB a worker on four crowded cores. The target is 0.4 s. Extra log lines and the JVM's log of loaded classes showed these steps.

| step | time | cause | what was done |
| --- | --- | --- | --- |
| from the fence to the end of the term | 0.06 s, but 0.29 and 0.36 s the first time | The controller loads and links that code. | `FailoverDrill` rehearses a failover. The first time then took 0.18 to 0.45 s in four runs, so the gain is within the noise. About a hundred classes still load, since the drill has no Kafka. |
| reading the dead worker's journal | 0.4 to 1.3 s | It is up to 32 MB, outputs included. That took thirty reads in turn, and each fetched three times what it unpacked. | A read fetches only what the last one could keep. Larger reads were tried and taken out, as told below. |
| folding it into files | 0.03 to 0.26 s | | Nothing. |
| catching up | the rest, up to 2.5 s | The spare's code is cold. The benchmark gave it a quarter of the default warm-up, and on full cores a drill hardly runs. | With the default, and no other change, two kills cost 1.9 and 0.85 s, and a cut from Kafka 1.7 s and not 4.7. |

Reads of 4 MB instead of 1 MB (`574bc22c`) broke the bound on [unsaved spans](../bugs/bug-S1-unsaved-spans.md). A pass can rest only between reads, and each dead worker's journal has a pass of its own.
A worker that took over from eight brought 21.9 MB in `UnsavedSpansTest`, which allows 10. The gain of the larger reads had never been measured by itself, so reads are 1 MB again.
The figures that `4433cb52` gave to `bench/sick` were taken with the larger reads.

On five quiet cores, a kill takes 40 to 125 ms to reach the fence, and 30 to 130 more to end the term. Reading about 30 MB of journal takes 150 to 250 ms, and filling the cache 45 to 80 once the code is warm.
We tried these there, each with three kills in one run. A job's first kill is its dearest, since the code is cold.

| attempt | reading the journal, ms | longest wait, ms |
| --- | --- | --- |
| none | 224, 216, 190 | 726, 482, 533 |
| `snapshot-journal-bytes=4MiB` | 132, 102, 28 | 688, 787, 333 |
| reads of 4 MB | 202, 180, 153 | 700, 434, 404 |
| the same, one read ahead, and no wait for a tick before the fence or after the cache is filled | 253, 222, 157 | 842, 442, 435 |

None keeps to 0.4 s, so none is in the code; the last two are `b29483b7`. The larger reads gain about 0.1 s of a later kill, and would first need a way to keep the bound on spans.
A spare that follows the journals would gain more, but it cannot follow 320.

In a lost zone the standby fences within 0.1 s of taking over. Ending the term then took 0.3 to 1.1 s, since after an election the outputs are asked twice, and the run with 1.1 s missed its target. Nothing was tried for that.

## Reads with no controller
Sending all routes with each assignment costs the square of the fleet. So did letting every node fetch them after each plan: the simulated fleet's leader sent 280 kB/s where linear growth allows 212.
The leader now hands out two tables a second, and sends 191 kB/s. A fleet of 320 therefore needs some minutes to learn a plan's routes.
