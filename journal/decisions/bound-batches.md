# Binding a batch to its connection and its leader

## The problem
Three known issues came from one fact: an emptied partition forgets its producers when its broker restarts or it is moved.

- [K23](../bugs/bug-K23-wiped-topic-and-a-late-batch.md): a batch that was held up could then be written a second time.
- [L5](../bugs/bug-L5-outage-of-an-emptied-output.md): after two elections nothing showed that they had been clean, so an empty output blocked.
- [L11](../bugs/bug-L11-crash-and-retention.md): six of six kills under load blocked once the output was emptied and its broker restarted. Five resends repeated 0 to 412 results.

## A wrong guess
K23 was thought to be unpreventable, because the simulator gave a held request to whichever broker led when the cut healed. On a real broker, a held batch,
a failover, a purge and a restart repeated nothing, since the socket died with the broker. The same bytes on a new connection were taken. The simulator now has sockets.

## Options
| option | result |
| --- | --- |
| Wait until every earlier request has expired. | Built earlier, and removed: a failover took 602 s. |
| Kafka's transactions. | Tried earlier: readers with `read_uncommitted` see repeats after a plain crash. |
| Trust a floor across elections, and change nothing else. | L5's test passes, but 2 of 200 `OUTPUTS` seeds publish twice. Both had an unclean election and a purge. |
| Put an id on every result. | About 25 bytes a record, and it helps only readers that look at it. So it is a choice for each output. |
| Bind each batch, and then trust the floor. | Chosen. It costs one commit after a reconnection or an election, and one metadata request for each new socket. |

## What each change gains by itself
`leaders.pml` has a counterexample for each of the first four when it alone is removed.

- A batch leaves only on a connection that is older than its evidence. That ends K23 for restarts.
- It leaves only for the leader epoch of its floor, which each new socket is asked for. That ends K23 for reassignments, and keeps a batch from a log that nobody has examined.
- Nothing is sent to a log that ends below a committed floor until a lower floor is logged. That makes floors firm.
- A search trusts a firm floor across elections. That ends L5. The floor must be that of the first unanswered request, since an earlier leader can return ([H21](../bugs/bug-H21-floor-outlasts-an-earlier-leader.md)).
- An output with ids resends by itself, which ends L11 for it. The id is committed with the record, and the publisher goes by the record and not by the job's code, so a result from before an upgrade is never resent without one.

## A defect found in review
An upsert overwrites its key's earlier record in the same commit if the sizes agree. That check used the size of the whole record. With an id in it, a value that had grown by just the id's size
passed, and was cut short. The check now compares the values' lengths (`WholeRecordsTest`).

## What was kept
The watch for late copies stays, since it reports the case that [remains](../../docs/guarantees.md#what-the-job-cannot-know).

## Planted bugs that now name scripted tests
Five planted bugs used to be caught by seeds of `OUTPUTS`. After this change `send-on-old-evidence` was missed by the first 100 seeds, and `forget-an-unanswered-batch` and
`send-on-a-search-alone` by the first 61. The whole 2,000 were not tried. The likely cause is that a wipe now ends the connection that a faulty batch needs.
Those three, `skip-while-a-batch-may-arrive` and `trust-a-floor-across-an-election` each name a test that fails with the bug and passes without it.
