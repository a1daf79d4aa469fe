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

## Reads with no controller
Sending all routes with each assignment costs the square of the fleet. So did letting every node fetch them after each plan: the simulated fleet's leader sent 280 kB/s where linear growth allows 212.
The leader now hands out two tables a second, and sends 191 kB/s. A fleet of 320 therefore needs some minutes to learn a plan's routes.
