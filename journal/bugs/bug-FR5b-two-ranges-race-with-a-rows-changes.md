# FR5b. A backdated change that follows within 20 ms can lose

**Open.** Wrong answer, while the job is healthy. It is what remains of FR5, which an outside test found.

## How it shows
A row changes, and within about 20 ms changes again through another partition, with an earlier timestamp. The first change can then stay. FR5's script leaves 3 of 400 rows stale, where 47b3386f1 leaves 6. The simulator shows it at 3 of 8 timings with 17 or 20 ms between the changes, and at none of 4 with 23 ms.

## Cause
Two ranges read the two changes. Their windows overlap, so the job goes by which was read first, and at that distance the ranges race.

## Test
`OrderOfRowChangesTest.alsoIfTheRangesThatReadThemRace` is expected to fail.
