# Finding stalls without being told

## The problem
In 0.1 a job was healthy unless some part of it reported an error. Lag and rates were whatever workers had last said. We reproduced two results of that
on real processes:

- With the S3 server frozen, the job stood still. After 100 s `status` said **healthy**, with 94,490 records waiting on one worker. No call had failed, and
  the rule for lag divided by a rate of 0 and took that for no lag.
- One record that hangs stopped two workers and a spare in turn. `status` said "start more". `job_lag_records` and `job_behind_seconds` were 0 while
  20,000 records came in, and the stage's rate stayed at 8,035 a second. No log named the record.

With the changes below, the frozen store's ranges were reported as stalled, waiting for a snapshot, within two of our 6 s polls of the standstill. The hanging record
was named 2 s after it was sent. Twenty seconds later the lag was 17,157 and growing, the job was 21.8 s behind, and the stage's rate was 0.

## The decision
The controller follows each range's committed offset, from one owner to the next, and calls it stalled when input waits and the offset does not move. That
needs no cause. The owner adds one word for what the range waits for, so the usual causes are named too.

| who knows where the input ends | requests to Kafka at 16,000 partitions | knows when every worker is dead |
| --- | --- | --- |
| only the workers, as in 0.1 | none | no |
| the controller, for every partition each second | 32,000 a second, always | yes |
| the same, batched by broker | one for each broker a second, always; needs a new call on the log's port | yes |
| **the controller, only for ranges that have not moved for 2 s and are not idle** | none while the job is well; at most 2,048 a second, 8 at a time | yes |

These counts are worked out, not measured. The last option costs a healthy job nothing. Its price is that a sweep of 16,000 dead partitions takes 16 s, during
which the lag is a lower bound. Batching would remove that, and can be added behind the same class.

A stall is reported after four failure timeouts and at least 5 s, since an ordinary failover takes less. The simulator checks both sides: a run with no
faults must never show a stall, and one that stands still must not be called healthy.

## What we got wrong at first
- **Counting uncommitted records as lag.** That would make a stuck commit visible, but a burst on a quiet job would then look like minutes of lag for the 25 ms
  until its commit. The owner says "waits for a commit" instead, and the controller works out the lag if that goes on.
- **Open transactions.** A partition's end is past them, but nobody can read there, and some producers keep one open for minutes. An owner whose read comes back
  empty before the end says so, and that is a stall only after 15 minutes.
- **A standby's trouble hid the leader's.** With Kafka cut off, whichever controller answered last gave the reason. An existing test caught it, and the client now
  prefers the leader's.

## A thread that does not come back
A watchdog thread probes the engine four times a second. It counts its own looks and not time, so a pause of the whole process is not reported. After eight it logs
the stack and tells the controllers, each second. It names a record only if two looks a second apart found the same one, because sixteen slow calls in a row also
keep the thread away, and an operator may skip what is named.

The next owner still runs that record and gets stuck too. Preventing that belongs with calls that can be parked.
