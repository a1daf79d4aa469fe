# A test kit on the real engine

**The problem.** The mistakes that matter in a job are invisible to a mock of its context: state in a field, a codec that cannot read what it
wrote, an effect that happens twice. Timers, watermarks and stages would also have had to be written a second time, and would drift.

**What it is.** The engine already took time, Kafka, disks and the network from ports, so the kit is a priority queue and a few maps. The in-memory
log is the one that workers warm up on. The simulator's ports were not used: they exist to draw faults from a seed, and would bring Kafka's
and Amazon's clients onto a user's test class path.

**Two clocks.** With one clock, advancing a week would run 2.4 million heartbeats. So the engine's intervals go by a monotonic clock that leaps from
action to action, and the job sees only a time of day that the test moves. The engine already had to survive the two parting, for suspended machines.

This broke within minutes. Idle partitions were changed to go by the monotonic clock, rightly, and the kit's test of them failed: the test's clock no
longer ended the wait, and the hidden 0.3 s that each send takes would have. Intervals that a job chooses now have their own reading, `Loop.jobNanos`.

**Knowing when it is done.** No port takes any time, so a job is at rest once a heartbeat and a tick pass with no progress. Offsets cannot be the measure of
progress, because stages repeat their watermarks for ever; changed cells, changed watermarks and published records are. A timer that set itself
again, already due, was the one way left to never rest, so calls of timers are counted.

**A crash loses a commit.** Killing an idle worker would show no more than a move does. The kit drops the worker's next commit instead, so each event
really runs twice. The new worker starts at the time before the lost step; otherwise it would begin each idle wait after the leap, and never end one.

**Cost.** On three cores of a busy machine, so only for finding one's way: a test of four events and four reads on three partitions took 22 ms, 43 ms
with a move at each step, and 31 ms with a crash. The first test in a JVM takes about 0.4 s.
