# Plans by demand

Growing an overloaded job did not reliably rescue it. From 2 to 10 workers, a backlog took 104 s where an even plan would have taken 46, and in two runs it
was not gone in 140 s. Load meant events processed, which on a full worker shows only how turns are shared out. For the same reason a hot key kept 55%
of its partition's keys with it. A passing burst once left one worker of three with half of the keys.

| question | options | chosen, and why |
| --- | --- | --- |
| What arrives | The partition's end, shared out by hash width; or calls made, plus the growth of the lag times the calls for each offset | The second. It sees skew within a partition, and counts timers |
| What a call costs | All alike; measured time; or measured time where it plainly differs | The last. A cold JVM or a noisy machine also changes time, and plans that followed it would move more than they must. A call counts for more above twice the median, or 1.25 times on a worker that is behind |
| Over how long | A longer mean; or the median of 13 samples over two minutes | The median, bucket by bucket. Ten times the load for 10 s still shows as 1.75 times in a two-minute mean. A job that is behind uses the last seconds instead |
| Which key is hot | Cut a hot bucket out, and measure again; or a majority vote in each bucket | The vote. It names the hash in two seconds for a few instructions a call, where cutting needs six plans |
| How even | The usual limit of 8 to 15% over the mean; or 3% | 3% while a worker is behind. At 72% busy, 8% more load takes 1.36 times as long to clear, and 3% takes 1.12 |

Only the chosen options were built; the other figures in the table are calculated.

| measured | |
| --- | --- |
| Simulated, 2 → 10 workers at 3.2 times capacity (`OverloadTest`) | The backlog was gone in 13.8 s, against 12.3 s for an even plan with no handover |
| Real processes, one key with 40% of the events and more than a worker can do | Within 13 s it had a range one hash wide and a worker to itself. The other keys' p99 was still 3 to 12 s, against the key's 24 to 38 s. The cores were shared with builds, and the other workers too fell below their arrivals for a while |
| Real processes, 2 → 6 workers at twice capacity, on the same busy cores | The backlog was gone in 119 s, with all six busy for most of that. Their speed varied twofold, so there is no even plan to compare with |

## A wrong guess
*Any worker that is behind and has more than its share is worth a plan.* On a machine that lost a quarter of its processor time, a grow from 2 to 6 was followed by two
more plans within 16 s, each moving 15% of the keys. All six workers were behind, so neither could help. A rescue now needs a worker with room, and waits ten seconds after any move.
