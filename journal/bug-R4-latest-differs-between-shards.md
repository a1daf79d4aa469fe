# R4. A shard of `import --start latest` that runs later skips events

**Open.** Rank 2, lost data. Each shard and each attempt of `savepoint import --start latest` takes the input's ends anew, so the job never reads the events that were sent since the import began. Give `--start` a file of offsets, or keep the senders stopped until the import is complete.

## How it showed
On real processes, two shards began and the senders resumed. One shard was killed and run again. The job from that savepoint was healthy, never read 2,835 acknowledged events, and had 945 of 2,000 keys wrong.

## Cause
`ImportCommand.positions` looks the ends up in each process. `ImportedShards` cannot compare them, since a shard keeps only those of its own partitions.

## Fix
Nothing has been tried yet. Refuse `latest` together with `--id`, and print the offsets in the form that `--start FILE` takes. Or store them under the id at the first attempt.

## Test
`LocalClusterBugsIT.aShardThatRunsLaterStartsWhereTheImportBegan` is expected to fail.
