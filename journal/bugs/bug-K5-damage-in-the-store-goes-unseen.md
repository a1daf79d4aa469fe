# K5. Damage in the store went unseen, and a restart destroyed the last good copy

**Fixed.** Rank 2, lost data.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
On real processes, four bytes of a run were changed in the store. The job stayed healthy. Its worker was restarted with a disk that had a good copy, and the range was then blocked for good: "damaged and no good copy is left". No wrong answer was given.
A damaged savepoint was listed as complete.

## Cause
`StoreAudit` and `Catalog` compared only lengths. A new term copied a run from the store over its own leftover, and `Repairs` was told only of runs that were missing or short.

## Fix
- Each worker's `Scrubber` reads its runs in the store, and reports a block that fails its checksum. The leader names it in `status` and tells all workers, and one that has a good copy uploads it again. The scrubber reads the disk's copies too.
- A new term uses a leftover that is intact, and so writes nothing over it. It keeps all leftovers until every range has an owner that has read its inherited runs in the store, and no damage stands. A disk that stays full gives them up sooner.
- The leader reads its job's savepoints in the same way. It leaves a note that names a bad block, and whoever looks at that savepoint reads the block again. So the savepoint is unreadable until the object is restored.

What it cost: a worker reads at most 0.5 MiB/s from the store, in at most one request a second, and no run twice within 60 collection intervals. After a move or a failover it reads what it has inherited once, at up to 4 MiB/s and eight requests a second,
but not that fast while state is still arriving. A leader reads savepoints at up to 1 MiB/s and two requests a second. All of that runs in the pool for upkeep, and unpacks no data. A restarted worker's disk holds its old files for longer. Reports and one notice have a new field.

What it does not cover: a round takes about 35 minutes for each GiB of a worker, and as long again for its disk. Damage that comes after the last reading is lost state if the only good disk goes before the next. A savepoint has no second copy, so it is
only reported, while its job runs and when another starts from it. Reads that fail, as of an archived object, are not taken for damage.

## Test
In `StoredStateTest`, `aWorkerThatRestartsKeepsItsGoodCopyOfARunThatIsDamagedInTheStore` and `aDamagedSavepointIsNotCalledComplete` were expected to fail, and pass. Four more tests there have damage with no restart, just before one, under a failover, and on a disk.
The first reproduction, run again, kept its good copy and gave all 400 results. A second one damages a savepoint and lists it at once, before any round has read it. That still says "complete", but since [Q5](bug-Q5-job-started-from-a-damaged-savepoint.md) no job starts from it.

## Attacked
A start from a damaged savepoint stopped half way ([Q5](bug-Q5-job-started-from-a-damaged-savepoint.md)), and one failed write dropped a worker's old files ([Q6](bug-Q6-one-failed-write-dropped-old-files.md)).
A disk that stays full does give its old files up. By reading, another job's file cannot pass for a run: names have a random instance or attempt, even under an import's own `--id`, and checksums cover the name.
An old file that has only some of the keys that a range now needs was fetched again whole, so damage in the store could overwrite its good part ([E8](bug-E8-partial-old-file-is-overwritten.md), now fixed).
The planted bugs `never-rewrite-a-lost-run` and `delete-old-files-at-a-restart` are still caught.
