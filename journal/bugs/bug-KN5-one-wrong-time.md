# KN5. One wrong time made the rest of a backlog late

**Fixed** where the job can see it. Rank 1, wrong answer. A leap is still believed if it is of a minute or less, if mostly new records follow it, or if a range has read it before the old ones came.

## How it showed
Found in an outside test of d85756c7. A backfill of last week had one record of today. Its window counted 10 events of 100, and `status` said healthy.

## Cause
A record raised the watermark whatever followed it. Only `steppingAtMost` helped, and no step suits every job.

## Fix
`TimeLeaps` stops the range before the record if those behind it go back. `skip-record --force` or `believe-time` answers. [The decision](../decisions/leaps-in-event-time.md) has the options.
The outside test now gets no result until it answers. With the `skip-record` command from `status`, it counts 100, and none is late.

## Test
`TimeLeapsTest`, and `TimeUnderFaultsTest.aRecordFromTheFutureMakesNoEventLateInABacklog`, which had been given a step and has none again.

## Cost
A partition that asks stands still. `Remedy.BelieveTime` needs feature level 2.
A record that is no leap costs a few comparisons. The 256 records behind a leap are decoded once more, and get a dry call if one goes back.
A leap near the end of a batch costs a read of 256 KiB and a wait of 20 ms or more, so a backlog with over a minute between all its records is read up to three times.
Nothing grows with the number of workers or of output partitions. These costs are reasoned, not measured.
