# Mending one key

## The problem
In an outside test of 9d552cb60, setting one customer's total to 0 took a stop, an export, an edit, an import and a job with a new name. Results stood still for 33 s with 58 MiB of state, and the output kept the old total.

## The options
Only the last of each table was built. The others were judged by reading, and have no numbers.

| how the change gets there | against |
| --- | --- |
| A record in the key's input topic | The topic is another team's, its other readers would get the record, and in a backlog the change would wait behind it. |
| A remedy in the control log | Values would pass through the controller, which cannot see state. A range would have to record that it has made the change, in every checkpoint. |
| **A request to the key's owner, made between two calls** | It is in no log of inputs, so a range that goes back to a snapshot loses it. |

| the version | against |
| --- | --- |
| The range's offset | Any other key's event would refuse the change. |
| A counter in each key | Every event would write one more cell, and the state of released builds has none. |
| A watch in the owner's memory | Any move would refuse the change. So would an event that touches only the key's other state. |
| A hash of all the key's cells | It costs as much as the key is large. |
| **A hash of the one cell** | A value that changes and changes back has its version again. |

That last weakness does not erase an event: the result is the same as if the operator had read a moment later. It does make a version useless against a repeated request, so the key keeps a **receipt** for each id.

**Refusals need receipts too.** The first plan kept only the ids of changes that were made. But a delayed copy of a refused request can arrive after the value has changed back, and be made although the operator was told otherwise. The model shows that without `keepsRefusal`, and the simulator in its second seed.

**The audit record is state, and not a Kafka record.** A topic would have to be among the job's outputs, so the first mend would need an upgrade. As a map of the key, the record is in the same commit and in every savepoint, and a scan lists them all. A job that wants a topic writes one in `afterMend`. An erasure deletes the records, since they hold values. It keeps the receipts, or a late copy could bring an erased value back.

**A mend sets no timer and feeds no later stage.** That keeps it out of watermarks, turns and joins, where most of this project's wrong answers have been. The price is that it cannot add to state with a time to live, or add a window. What it replaces keeps its stamp, so the sweep's timer and queue stay right.

**A step's state is closed unless the step opens it** (`MendRule`). A window with updates takes only the value from the operator, and keeps its own revision and last result. It refuses while it holds late records, whose snapshots rest on the old value.

**Calls that have begun.** A call that was started ahead has read the old value, so it begins again. One that has asked a service cannot be taken back, so the mend waits for it. A key that always has such a request open can keep a mend out, which is then declined and sent again.

## What it costs
A billing job with 4 partitions and two workers, on a shared machine. The command's times are the worst of three, and are mostly its JVM's start. The others are of 100 keys, one after another.

| | 20,000 events | 2 million |
| --- | ---: | ---: |
| `mend` | 1.06 s | 1.01 s |
| `POST /v1/mend`, median | 13 ms | 8 ms |
| the same, worst | 33 ms | 25 ms |
| `scan :mends` | 1.1 s | 1.1 s |

The job was idle and its Kafka unflushed. Under load a mend waits for the next commit, as a read does.

## How it is checked
`mends.pml` has six safeguards. `simulate --job MENDS` mends values that count in a circle of three, among events, timers and requests, and sends each request up to three times over five seconds. Six planted bugs show that it would notice.
`MENDED_TWINS` mends any cell of a disturbed twin to what it was read as, about 15 times a second. The answers must stay those of the batch, and the audit records must outlast restores and changes of the graph.

## What is left
- A value that changes faster than a read and a mend take cannot be mended.
- Lists cannot be mended, and a request has at most 4 KiB.
- Receipts and audit records never expire.
- No test with real processes mends under faults.
