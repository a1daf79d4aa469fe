# A join that is behind goes by its sources' timestamps

## The problem
In the trial, 20,000 customers sign up, use the service 3 s later, and change plan 3 s after that. When the only worker was down for those 7 s, `f82a90be` gave 98% or more of the uses a missing or a later plan.
The two sides raced into the join's topic. Kafka Streams got all of them right.

## The options
Only the last was built. The others were ruled out by argument, and have no figures.
- **Merge by timestamps, and take a side's latest timestamp for its progress.** A quiet table then stalls the stream, and one wild timestamp lets every event through.
- **Pause the source that is ahead.** Records that are already in topics between stages still race, and every source must hear from every other.
- **Let the sides race, and choose the version of the row at the join.** Progress comes from confirmed ends, and timestamps only choose among one key's versions. What waits is ordinary state,
  so moves, failovers and savepoints needed no new protocol. [The protocol](../../docs/protocol/joins.md) has the details.

## Results
On real processes, all 20,000 uses were right in each of four rounds: with no fault, after the outage, through a rescale from one worker to three, and through the kill of a worker.

Latency is from the sender to a consumer of the output, as p50 / p99 in ms. Each build had one run, with two workers, four partitions, and four cores of a busy machine for everything.

| | `f82a90be` | now |
| --- | --- | --- |
| 1,000 events/s for 8 s, quiet table | 44 / 66 | 68 / 108 |
| the same, with 100 changes/s | 46 / 64 | 54 / 88 |
| 20 lone events | 23 / 28 | 44 / 74 |

So the median rises by up to one commit interval, 25 ms. In that time the table's ranges confirm their ends and commit a mark. A record on the way to a join is 24 bytes longer.

## Wrong guesses
**"An event sees the rows that the job had read before it was sent, so a join that keeps up is as it was."** The job knows when an event was sent only to within a round. In the simulator, events stamped a second
too early and sent 0 to 20 ms after their row missed it 27 times in 60. Going by arrival whenever both records are read promptly would have made every short move a race again.
Instead the join disbelieves timestamps that are further apart than the two sendings can have been. That made it 0 in 60. On real processes it is 0 in 80, as it is for `f82a90be`.
The price is that an idle job confirms its ends every 266 ms, so that a lone record is known to be prompt.

**"A clock that only leaps ahead is the same everywhere."** The simulator's `JOINS` found two failures, each after a clock had jumped ahead and all nodes had then restarted.
- Seed 24: new events were read at the true time, and marks from before the restart freed them at once. The join now distrusts such times of reading.
- Seeds 22 and 24: the clock went on from the last stored mark, so the outage seemed to have taken no time, and the backlog looked prompt. The clock now goes a minute past such a mark,
  and each record must be prompt by its own reader's clock.

Logging a bound on the clock would be stricter than these rules, but results would then stop when there is no controller.

**"Clocks that follow each other agree to the millisecond."** In `STOPPED_JOINS` seed 7, the table's worker read 4 to 5 ms ahead of the stream's, which `ProgressClock` tolerates.
It confirmed an end at 7.270 by its clock. A change and then an event were sent just after that, and the event was read at 7.266 by the other clock. The mark freed the event without the change.
In that seed the lead came from the simulator, whose monotonic clocks run up to 5 ms ahead within a busy step. A suspension of 4 ms does the same, as
`anEventSeesTheRowJustBeforeItThoughOneWorkersClockIsALittleBehind` shows. A mark now names a time 5 ms before its question, and a round comes at least 6 ms after the read that asks for it.
In the virtual time of `StagesInAGrowTest`, that raises the mean latency from 87 to 95 ms, and the longest from 158 to 160. The table above is from before this change, and was not measured again.

**"A timestamp that is 5 ms older than its record's arrival is from a wrong clock."** [A second reading](../runs/second-reading-after-f82a90be.md) saw 2 of 13,040 events get a later row on a crowded machine.
A sound sender takes longer than that whenever it lingers or lacks a core. The join then disbelieved the stamp, and showed the event any change that was read up to 100 ms after it.
That fits the run, in which the transactional table was spared: its changes take longer to become visible, which hides the event's delay. The run itself was not traced.
`anEventThatItsSenderHeldUpDoesNotSeeAChangeThatWasSentAfterItArrived` shows the fault with right clocks. A sender is now allowed 0.4 s.
The price is paid by a sender whose clock is behind by less than 0.8 s, and who sends within a round after a change: its event can now miss that change.

**"The load ends so soon that nobody can tell."** It ends when the leader has noticed the stream's first record, and all changes until then lost their stamps. So 36 of a job's first 44,320 events
got a later row, and if the job was down then, all did (`FirstEventsOfAJoinTest`). Two mends were weighed.
- End the load when the job is created. A table that is filled after that would then be missing for a backfill, which was right at `f82a90be`.
- Keep the stamps of the changes since the load began, and let only events from before then see past them. This won. It costs no bytes, since the mark is the stamp's sign.

## Not measured
A round writes a mark from each worker to each partition of the join's topic. At 320 workers and 960 partitions that is 307,200 small records, as for watermarks that timers wait for. No join has been run at that size.
