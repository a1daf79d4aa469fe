# CT5a. Two spellings of a key in one partition changed places

**Fixed.** Found in an outside test of 47b3386f1.

## How it showed
A topic had one partition, and the job four workers. Each key got a record, and once that was acknowledged, a second with a blank in its key. 40 of 300 keys ended on their first record.

## Cause
Ranges divide a partition by the sender's bytes, so two workers sent the two spellings on, each at its own pace. A pipeline's source had the same fault without a front, if its keys had a registry's ids or went to a join.

## Fix
A stage that `joinsSpellings` has one range for each partition. The planner is shown such a range as one hot key, and `WholePartitions` undoes any cut that it still makes. A new leader joins the ranges that an earlier build has cut,
by the plan that aligns key groups, and a restore joins them before it starts.

To undo the cuts afterwards would have been enough for the order. But a worker that the planner had given only half a front would then have had nothing to do.
To divide a front by the job's own spelling would have every range decode every key of its partition, which is most of a front's work.

## What it costs
One worker decodes and passes on each such partition. The state and the job's calls are spread as before.

## What is left
Records that the ranges of an earlier build had already sent keep the order that they got. After a growth to no multiple, [CT5b](bug-CT5b-spellings-change-places-after-a-growth.md) remains.

## Test
`WholeFrontsTest`, and `RestorationTest` for a savepoint.
