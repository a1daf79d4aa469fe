# What a failover asks of the outputs

## The problem
A journal can lose commits whose results are published, so a failover looks for such results. At `f82a90be` it asked every output partition about every dead worker, one request at a time.
Eight workers with 960 partitions took 23 to 80 s after an election. A fleet of 320 has 307,200 such pairs, which is more than the control log has room to watch.

## What each change gains
The figures run from the first fence until the last term has ended, on real processes that shared four cores of a busy machine. All answers were right.

| change | effect |
| --- | --- |
| Ask nothing unless the journal had an election. | A plain kill's term ends in 27 and 45 ms. |
| Put the questions for one broker into one request. | The eight workers take 4.9 s, in one run with the job pinned to feature level 0. |
| Also ask only the term's [scope](../../docs/protocol/lost-tails.md). | They take 1.7 s in each of two runs. The target was 3 s. |

At `6cb810ac` the eight took 3.2 s in one run, with every answer right. The broker and all nodes had been restarted, and the eight new JVMs were starting on the same four cores meanwhile.
We did not find out how much of the difference from 1.7 s is the machine's.

A plain kill's ranges still wait 0.45 s at 5,000 events/s, and 0.69 and 0.91 s at 45,000. The target is 0.4 s, and most of the wait is now the successor's start.

## Where a scope is kept
A scope in the journal could be lost with the very commit that widened it, so it is in the control log. The price is that widening it needs a controller.
It is therefore derived from plans, and widened only once in a job's life for each output. Publishing anyway after a timeout could repeat a result in silence.

Our first version widened it only when a result fell outside. That was wrong: early terms own many partitions, so the first such result could come much later. In `LEDGER` seed 28 it came with no controller, and waited.
A worker now reports an output at the first result under another key. Only that very first result could still wait.

Even that broke a released promise, that results flow with no controller.

| how to do without one | |
| --- | --- |
| Widen the scope in the journal | Left. If Kafka loses that commit, results repeat in silence |
| Publish after a time with no leader, and ask everything about a term that was not heard lately | Left. It rests on clocks, and a whole restart would again ask 307,200 questions |
| **Leave a note in the store, and then check the fence** | Chosen. After an election a failover makes two listings. The result waits half a second, or longer if the store is away too |

`tails.pml` shows that the closer's look and the check of the fence are both needed.

A job with several stages, or one that changes keys, has those topics wholly in every scope. It gains only the shared requests there.

## The wait after a power cut stays
If the journal changed its leader twice and the worker is silent, a failover waits until the term's stamps have expired. Two runs look alike to the controller. In one the worker lost power. In the other it is
paused, with a lost commit's batch in a socket to a broker that may lead again.

| way to tell them apart | why not |
| --- | --- |
| Fence the producer and go on. | Only the present leader learns of the fence. |
| Go on if every broker has refused a connection, since a batch is bound to its socket. | A proxy can refuse too, and a refusal before the fence proves nothing without a timeout. |
| Compare the brokers' epochs. | We found no request that shows them to a client. |

So we added `worker-gone`, by which a platform says what only it knows. The outputs are still asked, so it accepts no loss.
