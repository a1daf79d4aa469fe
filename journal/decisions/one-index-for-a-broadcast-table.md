# A broadcast table has one index, by decoded key

## The problem
A worker kept a table's records by their bytes, and built a second index by decoded key within the job's calls. The two disagreed on what a tombstone deletes (CL6, CL7), and the size counted history and not rows (JB3, JB4).

Only the winners were built.

## When keys are decoded
- **In calls, with tombstones kept until then.** A spare makes no calls, so it would keep them all.
- **As they are read, with pending keys set aside.** A later tombstone could be dropped before the row that it deletes was known.
- **As they are read, with the reader waiting at a pending key.** This won, since the index then sees each partition in order. A key's codec that hangs is no longer blamed on a record.

A key that cannot be read is tried again every 5 s, and the table is read anew if it then can be.

## Bounding the history
- **Keep only hashes and sizes above the limit.** That moves the limit, and does not bound it.
- **Forget tombstones at a confirmed end.** A row with an older timestamp in another partition would then count for an old worker, and not for a new one.
- **Take half of the key hashes, and read the topic again for the rest.** This won. Tombstones are forgotten only when memory is short, and leave their timestamps in a table of fixed size.
  A record that is no newer than its bucket has the worker load the table again, so it gets what a new worker would.

## A wrong guess
**"With one identity, old and new workers agree."** Kafka has an identity of its own, and compacts by it. See [BT1](../bugs/bug-BT1-broadcast-row-outlives-its-tombstone.md).
