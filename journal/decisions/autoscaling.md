# Scaling by load without flapping

**Problem.** A rescale is cheap in latency, but it moves gigabytes and starts machines. A policy that follows every wobble would
keep the job moving all day.

**The signal** is where the input's partitions end. The rate of processing looked simpler, but it falls when the job is too small,
which is when it should rise, and jumps when a failover replays. Lag counts only as the median partition's, because more workers
do nothing for a held range or one hot key. The operator says what a worker should carry. We did not infer that from processor
time: batching makes a busy worker cheaper for each event, and at [the size that we design for](../../docs/scale.md) the limit is state anyway.

**The trial.** `LoadTrace` is a day of made-up load on a model of 200 workers, in which machines take two minutes to start.
Rescales in a day, with the mean number of workers in brackets, for one seed:

| load | size = rate | with margins of +10% and -15%, calm for 5 min | calm for 20 min | and doubled after a regret |
| --- | --- | --- | --- | --- |
| 20% noise each second | 1,117 (204) | 0 (200) | 0 (200) | 0 (200) |
| drifting by 8% | 1,206 (205) | 31 (211) | 6 (224) | 5 (226) |
| an evening of +60%, with ramps | 893 (228) | 6 (223) | 6 (224) | 6 (224) |
| the same, all at once | 882 (231) | 3 (230) | 3 (232) | 3 (232) |
| three times the load for 10 s each quarter hour | 835 (201) | 0 (200) | 0 (200) | 0 (200) |
| +50% for 5 minutes each half hour | 922 (220) | 106 (232) | **105** (278) | 3 (290) |
| an evening, from senders that flush every 40 s | 10 (252) | 2 (259) | 2 (261) | 2 (261) |
| five minutes of input held back, then sent in one | 837 (201) | 3 (202) | 3 (205) | 3 (205) |

We took the last column. It pays for its calm in machines: 13% more than the mean load needs when that drifts, and all day for a surge
that comes every half hour. On another seed, noise alone made it grow once, by 11%.

**What went wrong.**
- *Any fixed calm flaps* on a load whose period is a little longer. Twenty minutes did no better than five on the half-hourly surge.
  Hence the doubling.
- *One shrink came as two.* The peak of the calm still held the end of the evening, so the job shrank part of the way, and again 20
  minutes later. The size now ignores the calm's oldest minute.
- *The median rate is blind to senders that batch.* It keeps a burst from growing the job, but with a flush every 40 s it was zero, and
  the job was behind for two hours. Once a backlog has lasted a whole window the mean counts too, which made that 2 s. The price:
  that trace now peaks at 426 workers where 320 would do, and the held-back input takes the job to its bound of 500 for a while.
- *It cannot foresee.* After the sudden evening the job was over ten seconds behind for 105 s, mostly waiting for machines. A schedule is for that.

**Hot ranges** needed no new planning, since a rebalance already cuts by measured load. The question was when to stop: no plan helps
with one hot key, but the planner sees 32 buckets a range and cannot tell. So the policy judges by results, and waits four times as
long after a plan that gained under 10%. With the real planner in the loop, a hot partition took one plan, and a hot key ten in a day.
On a real cluster with Zipf 1.1 traffic, one plan took the busiest of four workers from about 1.25 times the mean to 1.05.

**Under faults.** We ran 1,000 seeds of the simulator with each policy forced on and its thresholds lowered. In one, hot ranges were
spread while a broker was sick; two releases stuck behind it, and two healthy workers were fenced. Policies now wait while any commit is stuck.

**The schedule keeps no state of its own.** Each plan records when the wanted size last changed, and an entry is due if it is later than
that. That one comparison makes up for a missed entry, does not repeat one after a failover, and lets an operator's order stand.
