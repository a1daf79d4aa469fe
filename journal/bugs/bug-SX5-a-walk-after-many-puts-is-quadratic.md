# SX5. A walk over a map can take quadratic time, and count as hung

**Fixed.** The worker exited, the range blocked, and `status` blamed the job's code.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A key had 1,000 stored entries. Its backlog had four lookups, 12,000 puts and one `scan()`. The scan ran for over 30 s. With the lookups answered first, it took 0.5 s.

## Cause
The lookups start a bulk load, and each put that follows has a cached page of its own. For each gap between those, `BulkLoads.OfKey.pageForScan` has `PageEditor.fillGaps` cut up a whole bulk page.

## Fix
`PageEditor.cutGapFor` cuts only the gap that the walk stands in, in either direction. A step then costs at most a search of one piece of 8 kB.

## Test
`WalkAfterPutsTest.alsoIfLookupsPutsAndTheWalkComeInOneBacklog`. Without the fix, 2,000 puts make it allocate 100 kB for each entry.
