# Making the peers hard to beat

A comparison is worth as much as the other side's tuning. These are the places where the first version was unfair, and how
that showed. The runs were single and small, on a busy machine: they show a direction, and are not results.

- **One job, not three.** The peers call the metering example through the job API, over their own stores. A second
  implementation would have made the comparison partly one of JSON parsers.
- **One result a commit.** At first the peers wrote a result for every event, on the guess that uniform traffic seldom repeats
  a meter within a commit. Draining a backlog, it does. With results held until the commit (and head records cached on
  Flink's heap), events per worker CPU-second over 5,000 meters went from 74,000 to 123,000 on Flink, and from 92,000 to
  231,000 on Streams. The fewer the meters, the more every engine gains, so a throughput figure needs its meter count.
- **A stall belongs to its own command.** Events in flight at a kill were scheduled in the second before it, which was the
  shrink's last. So Streams' shrink seemed to add 3.5 s, where its own worst second had a p99 of 1.1 s. `grow-shrink-kill` now leaves
  that second out of every stretch.
- **Warm-up replicas.** With one for each partition, Streams needed two probes, 124 s, to even out a grow from 3 to 5. Its
  assignor moves standbys too, so the limit is now out of the way.
- **Flink's spares** run the job once before the load begins, as a spare that had never loaded a class would not be warm.
- **ForSt** stopped within seconds: the JobManager deleted a file that the database still listed, and every later checkpoint
  failed. Retaining 300 checkpoints avoided it in every run since.
- **The same flushing.** A plain `compare` always gave every engine a broker that does not flush. But a peer that was run by itself got one
  that did, and `compare --fsync` turned flushing on for the peers alone. Both favoured Tidewater, and were found by reading the code.
