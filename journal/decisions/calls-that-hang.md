# Calls that are slow or hang

## The problem
The job's code runs on the engine's thread, and so did the heartbeats. A worker in a long call went silent and was fenced, and the next owner of the range made the same call.

We tried each kind of trouble on real processes: two workers, a spare and four partitions, with the default settings. Each row is one run, looked at 40 s after the trouble began.

| the job | before | now |
| --- | --- | --- |
| spins for ever, or waits on a socket for ever | all three workers stuck | one exits after 30 s, and one range is blocked |
| a timer, a codec or a timestamp function spins | all three workers stuck | the same |
| one call computes for 10 s | 11 fences, and the record never got through | no fence |
| 100 calls of 300 ms | 11 fences, and 287 of 500 results | no fence, and all results |
| 600 calls of 50 ms | one fence | no fence |
| 20,000 timers of 2 ms fall due together | no fence | no fence |
| 200,000 events, with all workers and twelve busy loops on one core | no fence | no fence |
| all workers stopped for 15 s during a call of 3 s | not run | two fences, nothing blocked, and all results |
| the only worker stopped for 15 s during a call of 3 s, with a `call-timeout` of 5 s | not run | no fence, nothing blocked, and all results |

The third row surprised us most. A call that was merely slow was as bad as one that hung, since no owner lived long enough to commit it.

## Options
We built only the last of these, so the others have no figures.

- **Run the job's code on other threads, and abandon one that hangs.** The worker would live, and its other ranges would not wait for the timeout. But a call reads
  the cache directly, so every event would need a hand-off or the cache would need locks. An abandoned thread also keeps its core and its locks, and may wake and write.
- **Write "about to run this record" somewhere durable.** That would also name a record that kills its process, but it puts a write before every call, or before every call after any crash.
- **Let the controller count failed owners.** `status` does that already as a hint. It takes several restarts, cannot name the record, and blames a record for a run of bad machines.
- **Watch from a second thread, and let the worker give up.** The engine already noted which call it was in, so that `status` could name it.

## What we decided on the way
- **Busy is not a heartbeat.** It stops the fence, but the worker's last report goes on ageing. Otherwise a worker that had last said "idle" would show no lag all through a hang.
- **Silence was only one of three reasons to fence.** A busy worker also takes no assignment, and does not see its commit acknowledged. The price is that a worker that is
  always busy is not fenced for being cut off from Kafka either. `status` still says that it waits for a commit.
- **The worker waits to be evicted before it exits.** Had it left after a fixed time, a controller outage would have lost the report. Its loop cannot read the answer, so the
  network's thread shows urgent messages to the watch as they arrive.
- **The hang belongs to a build.** So an upgrade needs no step of its own to unblock the range, and going back to the old jar does not hang a worker on a record that is still waiting.
- **A pause is not time spent in the call.** The watch adds up only the gaps between punctual looks, by a clock that leaves out the collector's pauses. We did not count the thread's CPU time, because
  a call that waits on a lock uses none. A machine that starves the engine's thread but not the watch can still make a slow call time out, and `retry-record` is the way out.
- **Event time is read outside any call.** Every range decodes all of its partition's records for the watermark, and nothing named that. A hang there was reported with no record, and a skip would not have helped.
  Such a record now raises no watermark. A record that hung in the function keeps its time, so that lateness does not depend on who had heard of the hang.
- **The step reads the clock after its first call**, as well as after every sixteenth. Sixteen calls of 300 ms had made one step last five seconds.
- **Spares leave skipped records out of their samples**, since a skip commits past the record. A timer that hangs can still reach a spare's warm-up, because the record that set it was sound. In the
  timer's run above that happened: the spare gave up its warm-up, and then took over the ranges. The abandoned thread spins on at the lowest priority.

## What it costs
A call does no more than before, and reading an event time takes a few more stores. We ran `bench throughput --history 96 --drain 10s --hold 0s` on both builds in turn, with every answer right.
`87388f6` drained 106, 101 and 90 thousand events a worker CPU-second, and `abc9eed` 98, 91 and 111 thousand. The machine's load was about 100 on 32 cores, so a change of under a tenth would not show.

## How it is checked
`tidewater simulate --job HANGS` throws an error that the engine does not catch in place of a hang, which leaves the engine as it was inside the call. Only the watch then runs in that process.
Seven planted bugs show that `HangChecker` notices the loss of each safeguard. One went uncaught at first, because the checker threw from inside the timestamp function and the engine swallowed that.
`BlockedJobIT` does the same on real processes, down to a single worker and a restart of every node.

## What is left
A worker's other ranges stand still until the timeout. A hang in a view, or in an encoding that was put off until the commit, restarts the worker and blocks nothing.
A call that hung only because it was run ahead on older state blocked its record all the same, which was [K42](../bugs/bug-K42-hang-on-old-state.md). A record that kills its process still needs `skip-record --force`.
