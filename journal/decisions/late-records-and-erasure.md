# A late record meets an erasure at the watermark of its own partition

## The problem
Whether a late record came before or after an erasure was decided by the erasing stage's watermark, which depends on timing ([JB5](../bugs/bug-JB5-erasure-differs-in-a-backlog.md)).

## The options
Only the last was built.
- **Count every late record.** The erasure would have to wait for the allowed lateness, which is days.
- **Send the source's watermark, and drop by it on arrival.** If the table is behind, the erasure is not known yet.
- **Send the watermark of the source's range.** After a growth that is the lowest of several partitions, and depends on which was read first.
- **Send the watermark of the record's own partition, and hold the record until the stage has reached it.** This won. It follows from the log, and no later stage can pass it before the record arrives.

The mark is in the envelope, and not in the operator's value, so that it passes stages that know nothing of it and changes no schema. Both joins keep it with the records that they hold.
Held records lie in maps that the operator has already, since a job must declare the same states while its nodes are upgraded one by one.

A growth can move a key to a partition with a lower watermark, and its next record would then overtake the held one. So the mark names the key and the generation, and such a record brings the held ones forward.

## A wrong guess
**"Records that met one watermark can go in the order of their arrival."** `joinAsOf` passes them on at once in calm, and in the order of their times in a backlog. `LateErasureTest` showed it, and the mark now has the offset.
