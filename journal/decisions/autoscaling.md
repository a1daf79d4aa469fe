# Scaling by load without flapping

**Problem.** A rescale is cheap in latency, but it moves gigabytes and starts machines. A policy that follows every wobble would
keep the job moving all day.

**The first policy** (`9d552cb60`) counted where the input's partitions end, and the operator said what a worker should carry. Lag counted only as the median partition's.
We did not infer a worker's capacity, since batching makes a busy worker cheaper for each event. That was a wrong guess: a stated rate is false after any slow release, and
outside tests found four ways in which the policy did harm ([US3](../bugs/bug-US3-autoscaler-does-harm.md)). [The second](#sizing-by-the-busy-share) keeps its margins and its regret, which the next table chose.

**The trial.** `LoadTrace` was then a day of made-up load on a model of 200 workers, in which machines take two minutes to start.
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

## Sizing by the busy share
Workers already reported each range's arrivals, backlog and time for each call, for the planner. `WorkloadMeter` adds those up by stage, and `LoadPolicy` aims for 70%. No message changed.

`LoadTrace` now drives the meter and the policy with a model of two stages on about 40 workers. Machines take two minutes to start, and calls cost a fifth more for a minute after a rescale.
The first policy was told the rate that is true of the usual release. A perfect forecast keeps workers 70% busy in every second, at no cost for a change.

**The bad day** has a quiet night, Kafka down for half an hour, a release that is three times as slow for two hours, and a sudden evening of +60%. Seeds 1 to 3 differed by under 1%.

| policy | worker-hours, against the forecast | longest with under 85% of its workers wanted | over 10 s behind | shrinks while behind or blind | rescales |
| --- | ---: | ---: | ---: | ---: | ---: |
| the first | 0.96 | 7,236 s | 18,056 s | 2 | 12 |
| **the second** | **1.14** | **36 s** | **1,168 s** | **0** | 14 |
| with a calm of 1 minute | 1.10 | 36 s | 1,183 s | 0 | 14 |
| with a calm of 20 minutes | 1.26 | 36 s | 1,168 s | 0 | 13 |
| with no doubling after a regret | 1.13 | 36 s | 1,168 s | 0 | 14 |
| taking a move's dearer calls for load | 1.80 | 36 s | 453 s | 0 | 25 |

The first policy is cheap there because it drowns. The second is behind while it waits for machines, and then asks for its bound of 200 to catch up. The last row ran on an earlier model, in which only half of the workers received state.

On the other days, as worker-hours, seconds behind and rescales, for seed 1:

| load | the first | the second |
| --- | --- | --- |
| 20% noise each second | 1.00, 0, 0 | 1.00, 0, 0 |
| drifting by 8% | 1.12, 0, 5 | 1.09, 0, 10 |
| an evening, with ramps | 1.00, 0, 6 | 1.00, 0, 6 |
| an evening, all at once | 1.05, 392, 4 | 1.04, 268, 3 |
| three times the load for 10 s each quarter hour | 1.15, 1,393, 1 | **1.50**, 200, 5 |
| +50% for 5 minutes each half hour | **1.51**, 476, 5 | **1.52**, 838, 11 |
| senders that flush every 40 s | 0.87, 25,044, 0 | **1.58**, 0, 15 |
| five minutes held back, then sent in one | 1.07, 234, 3 | 1.05, 205, 4 |

So 1.3 is met on the bad day, and not on loads that keep coming in bursts. There it sizes for the bursts rather than flap: without the doubling, the half-hourly surge cost 1.13, with 143 rescales and 9,761 s behind.

**Why a shrink takes five minutes.** It grows within a minute, but a calm of one minute released workers during the five minutes of held-back input, and then had too few for 259 s. That saved 3% on the bad day.

**What went wrong.**
- *A move looked like load.* Each shrink made calls dearer, which grew the job again, and each such regret doubled the calm. While state moves, an event now counts at its last settled cost, unless workers are full.
- *The busy share is not all of a worker's time.* It leaves out reading, committing, and waiting for state or a service. By that share alone a job that waits for a service would be shrunk and never grown. So when most workers have a backlog that waits for them, their share
  counts as full. That lesson only holds back shrinks, and fades by a fifth with each calm, since the cause may have passed. These rules come from reasoning and unit tests, and have not met a real service.
- *Growth need not help.* If the service is the limit, every growth would show a lower share and ask for more. The policy stops when the total time in calls has not risen.

`AutoscalingTest` runs an evening, a slow release, an outage, open transactions and a hot key on the whole simulated engine, for minutes and not for a day.

## Other policies
**Hot ranges** needed no new planning, since a rebalance already cuts by measured load. The question was when to stop: no plan helps
with one hot key, but the planner sees 32 buckets a range and cannot tell. So the policy judges by results, and waits four times as
long after a plan that gained under 10%. With the real planner in the loop, a hot partition took one plan, and a hot key ten in a day.
On a real cluster with Zipf 1.1 traffic, one plan took the busiest of four workers from about 1.25 times the mean to 1.05.

**Under faults.** We ran 1,000 seeds of the simulator with each policy forced on and its thresholds lowered. In one, hot ranges were
spread while a broker was sick; two releases stuck behind it, and two healthy workers were fenced. Policies now wait while any commit is stuck.

**The schedule keeps no state of its own.** Each plan records when the wanted size last changed, and an entry is due if it is later than
that. That one comparison makes up for a missed entry, does not repeat one after a failover, and lets an operator's order stand.
