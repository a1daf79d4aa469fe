# Slow brokers and quotas

## The problem
Version 0.1 gave every request 2.5 s, and a metadata request 1 s, from the moment it was made. Dialling, TLS and the login came out of
that time, and the socket was then closed. So what was slower than that never worked, however often it was tried. On three stock brokers:

| | 0.1 | now |
| --- | --- | --- |
| one in-sync follower 2.4 s late | 0 of 1,000 results in 60 s | all 1,000, in under 25 s |
| the same, 10 s late, which makes a write take 20 s | not run | all 1,000, in under 50 s |
| SASL at a round trip of 250 ms | no results in 150 s | all results; a new job took 25 s to start |
| SASL at a round trip of 1 s | not run | all results; a new job took 100 s to start |
| a produce quota of 200 KB/s a broker, and one worker killed | 9 fences | 1 fence, and results in every 12 s |
| a fetch quota of 200 KB/s a broker, and one worker killed | 1 fence; `status` said "cannot read" | 1 fence; `status` names the quota |

Under the produce quota 0.1 put out about 6,000 results a second, and now it is about 2,200. The old figure was a fault: a broker enforces a quota by
muting the connection, and each timeout opened a new one. An earlier run under the fetch quota had no results for 60 s after the kill. That did not happen
again in the run above.

## Timeouts
| option | why not, or why |
| --- | --- |
| Kafka's 30 s for everything | A connection that a firewall has dropped, or a path that was cut and mended, would cost 30 s and not 2.5. |
| a setting | The operator learns of it from an outage, and one number cannot suit a healthy broker and a sick one. |
| **time out on silence, and follow the broker** | Chosen. |

A connection times out only when nothing has happened on its socket. Kafka's selector does not say when something has, but it can charge each channel
for the time spent on it, and a charge above zero is that signal. The limit is four times the slowest recent wait, for each broker and lane, and a timeout
counts as a wait: 2.5 s, 10 s, 30 s. The limit on opening a TCP connection does not grow, so a cut path is found again as soon as before.

A long limit must not keep a node with a dead broker. So a node asks for the leaders again while any call is overdue, and drops the calls to a late broker that has been replaced.
With the journal's broker frozen, and Kafka's session timeout of 9 s, results paused for 8.4 to 10.3 s in five runs of 0.1, and for 9.0 to 10.5 s in five runs of the new code.

## Quotas
A broker answers a write at once, and names a pause that is the excess divided by the rate. It answers a fetch that would exceed the quota with nothing. Either way large
requests gain no throughput, and they stop everybody who shares the quota. With the pauses merely honoured, commits of 2 MiB made the controller wait 15 s for one append. So a
throttled lane drops to requests of 32 KiB and grows by a quarter with each answer, and a throttled worker makes commits of a 32nd of the usual size while they are slow.

## The engine's own clocks
We first took this for a fault of the adapter alone. The engine had five of its own:

- A new worker's silence was timed from the decision to admit it, but it hears of that only once the decision is durable. That was eight of the nine fences above.
- A worker "did not hear the controller" if a newer assignment was always waiting for the log.
- A standby claimed a log that was only slow, and was deposed in its turn. It now counts its own probes as well as the time: three that get in with nothing from the leader
  between them. That adapts to latency and to quotas alike, and on a quick log they are done before the old timeout is.
- `status` waited for the control log for longer than any client does. It now gives the latest status that is durable.
- A savepoint's cut had one failure timeout for several commits. It now gets four times what the workers say a commit takes, for each stage.

The search for an output's last batch waited 2.5 s for the partition's tail to be replicated, and each retry met a new tail. It now waits 30 s.

The rule that a batch needs evidence under ten seconds old needed no change. Slow commits cause a search before each batch, and a slow search already lengthens the rule.

## What is left
A read that must be fresh waits for a commit, and fails if that takes longer than `failure-timeout`. Questions about offsets go one at a time to each broker, so a job with many
partitions on distant brokers is slow to start.
