# A8. With event time, `skip-record --force` did not skip a record that kills workers

**Fixed.** Rank 2, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested what a job's author relies on.
A record filled the heap when it was decoded, and both workers died. `skip-record --force` said "Done.", but the restarted workers died on the same record.

## Cause
Every range of a partition reads each record's time for its watermark, and that runs the job's codec. Only a record that had hung there was left out.

## Fix
A record that is skipped by force gives no time either. The skip already stood until every range of the partition had committed past it. Such a record moves no
watermark, but for a range that had passed it before the order. That the record kills workers in the first place is K16.

## Test
`ForcedSkipTest` fails without the fix.
Run again on real processes, both workers lived after the skip, and the next record was processed.

## Attacked
The partition was split in two ranges, and its worker was killed again after the skip. No worker read the record's time, so the fix held. `ForcedSkipTest` now does both.
