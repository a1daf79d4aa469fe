# Outputs whose records are gone

**Problem.** To finish a dead worker's outputs, the controller must know which of them are already in the topic. It used to read the topic from the
time of the commit. An attack from outside, on stock brokers, removed those records in three ordinary ways: retention while the job was
stopped, `DeleteRecords`, and compaction. The search found nothing. If the broker still knew the producer, it refused the resent batch, and the job
stayed down for a day. If it did not, the outputs were doubled: 117 records in our run of "stop, purge, reassign, start". `status` advised starting more workers.
The same attack showed that a batch was never split, so one large dead letter stopped a worker's outputs for good.

## What can prove what
| evidence | proves | fails when |
| --- | --- | --- |
| the broker's producer state | exactly how far the producer got | it expires (a day), or a replica is rebuilt from an emptied log |
| a batch header with the producer's id | that the producer got at least that far | the batch is deleted or compacted |
| an unbroken run of offsets after a known earlier end | that nothing else was written | any of those offsets is gone, or the topic is another |
| a commit that counted, and a request that was never sent | that nobody has written the records | the term is fenced |

We use all four. If none decides, nobody can know, and the partition blocks until an operator chooses.

## Options
- **Keep searching by time, and add producer state.** That mends the stall, but time cannot prove absence: other producers' stamps are arbitrary, so an
  old record at the log's start does not show that ours was not deleted before it. Jobs will also want to set their own stamps.
- **An offset in each commit.** [We rejected this once](forgotten-producers.md), because every worker must know an end for every partition before it first
  writes there. It is the only proof of absence, so we now pay that: one `ListOffsets` to each broker when a term begins and every 15 s, and about 30 bytes for each
  batch of a commit. It let us delete the commit's time, the rule that no batch is stamped before it, and the search that widened itself.
  Our first version asked about each partition separately, and the fleet test caught a worker's calls growing with the fleet (68 a second where 20 were allowed).
- **Let a term start without floors.** An output that is offline would then delay nothing. But a batch with no floor, on any topic with retention, needs an
  operator if its worker dies. A wait that ends by itself is the lesser evil, so a new term processes nothing until it has heard about its outputs.

## The operator's choice
- **A flag that says "resend" or "skip"** would also settle the next doubt, when a second controller finds the resent records gone too. So a resumption is
  a new floor instead: "nothing before this offset counts". The model's `resumeOnlyThatDoubt` shows the difference.
- **Telling a live worker** would spare a failover. But the worker may or may not have heard before it dies, and with a new producer id its finisher must know
  which. Fencing the worker leaves one place where a resumption is applied, and the new term has a fresh id anyway.
- **Going on after a lost tail or a skipped record** needs the broker to accept a gap in the sequences. Shifting the numbers would let a late request of the old numbering
  pass for one of the new. A new producer epoch must start at 0, which is a shift too. A new producer id may start anywhere, so we take one.

## What we got wrong
- The simulator's first faults never left a healthy worker with an unanswered batch for long, so the planted bug `forget-an-unanswered-batch` went uncaught.
  It now takes output topics offline too.
- We expected a skipped record to stay skipped. The model's first run showed a zombie that knows its record was never written, and writes it late. That is one copy, out of
  order. It needs a fenced node that wakes and sends before it notices the fence, so we made it a caveat, and [closed it later](late-outputs.md).
- A resend puts the producer back at an earlier sequence, so another publisher of the same term can see what looks like a lost tail. The model found that as a livelock,
  since it lacked the rule that blocks there. If that publisher is the leading controller, the operator is asked a second time.
- It is tempting to take the partition's end after asking for producer state. A zombie's batch can fall between the two, and the floor then hides it from a
  later search (`readEndBeforeState` in the model).
- A broker checks a batch's size before it looks for a duplicate. After the limit is lowered, "too large" may be the answer for a batch that it already has.

## On stock brokers
Three brokers of Kafka 4.4, one run each. The job was killed under load before each of the first four.

| case | before | now |
| --- | --- | --- |
| the output is purged, expires, or is compacted | down for a day, if two commits were unpublished | starts by itself; nothing doubled or lost |
| it expires, and the broker later forgets the producer | 102 doubled | nothing doubled |
| it expires, and the broker forgets before the job starts | not run | blocks; `--resend` warned of 103 and doubled 103 |
| it is purged and reassigned | 117 doubled, silently | blocks; `--resend` warned of 245 and doubled 166; `--skip` warned of 168 and lost none |
| it loses 1,000 records in an unclean election | stuck, with no way out | blocks; one command resumes a live worker or a failover |
| `max.message.bytes` is 256 KiB, and there is a backlog | stuck at 2,000 of 30,000 | 30,000 |
| a bad record of just under 1 MiB | 53 of 100 keys stop at the next rescale | one truncated dead letter |

## An output that is deleted under load
A tester once missed 222 records after deleting an output and creating it again, and could not tell whether the old topic had taken them. No consumer can: what a topic
acknowledges after the consumer's last fetch is deleted unread. So `RecreatedOutputIT` keeps hard links to the segment files of three brokers, deletes the topic under a load of up to 2,000 events a second, and reads the files.

| while the topic is gone | the operator's choice | 4.4.0: warned of, and missing | 3.9.2: warned of, and missing |
| --- | --- | ---: | ---: |
| nothing; it is created again at once | none was asked for | 0, 0 | 0, 0 |
| the workers report that they cannot publish | none was asked for | 0, 0 | 0, 0 |
| a worker is killed | `--resend` | 64, 0 | 36, 0 |
| a worker is killed | `--skip` | 88, 59 | 0, 0 |

That is one run on each version, of 24,680 and 19,580 results. Every result was in an old topic or in the new one, except some that `--skip` had warned of. We changed nothing in the engine. The tester's own run cannot be examined any more.
The simulator's `OUTPUTS` job checks the same thing, since it sees each record as a partition takes it.

## What remains
A stopped job whose output expired starts by itself for a day, and afterwards asks about the outputs of its last commit or two, unless it was idle or
drained when it stopped. A worker's first batch to a partition is in doubt as soon as other records after its floor are deleted, since a broker that never knew
a producer looks like one that forgot it. The other limits are in [the guarantees](../../docs/guarantees.md#caveats).
