# SX5. A walk over a map can take quadratic time, and count as hung

**Open.** The worker exits, the range blocks, and `status` blames the job's code.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A key had 1,000 stored entries. Its backlog had four lookups, 12,000 puts and one `scan()`. The scan ran for over 30 s. With the lookups answered first, it took 0.5 s.

## Cause
The lookups start a bulk load, and each put that follows has a cached page of its own. For each gap between those, `BulkLoads.OfKey.pageForScan` has `PageEditor.fillGaps` cut up a whole bulk page.

## Test
`WalkAfterPutsTest.alsoIfLookupsPutsAndTheWalkComeInOneBacklog` is expected to fail. With 2,000 puts it allocates 100 kB for each entry, against 1 kB if the lookups are answered first.

## A way around it
Raise `call-timeout`, and give `retry-record`.
