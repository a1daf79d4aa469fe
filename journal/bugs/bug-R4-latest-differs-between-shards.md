# R4. A shard of `import --start latest` that runs later skips events

**Fixed.** Rank 2, lost data.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested restores, imports, S3 and jobs with many partitions.
On real processes, two shards began and the senders resumed. One shard was killed and run again. The job from that savepoint was healthy, never read 2,835 acknowledged events, and had 945 of 2,000 keys wrong.

## Cause
`ImportCommand.positions` looks the ends up in each process. `ImportedShards` cannot compare them, since a shard keeps only those of its own partitions.

## Fix
`--start latest` prints the ends in the form that `--start FILE` takes, and with `--id` it stops there. So all shards and attempts of one import start at offsets that were looked up once.
Keeping the ends in the store would have spared the file, but a store cannot choose between two shards that begin together. Scripts that gave both options must be changed.
An import without `--id` that is run again is a new import, with new ends, unless it is given the offsets that the first one printed.

## Test
`LocalClusterBugsIT.aShardThatRunsLaterStartsWhereTheImportBegan`, whose last assertion failed before the fix. In the first reproduction both shards are now refused before they write anything.

## Attacked
By reading, `--start latest` cannot reach a shard, since shards need `--id`. But shards that were given different files of offsets were joined, which is [Q9](bug-Q9-shards-with-different-offsets.md).
