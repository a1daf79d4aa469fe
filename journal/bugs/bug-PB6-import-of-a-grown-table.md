# PB6. A job from an import rejected the older rows of a grown table

**Fixed.** Wrong answer.

## How it showed
Found in an outside test of d85756c7. After an import with `--start earliest`, 93 of 200 rows went to the dead letters, and their orders got no row.

## Cause
A stage on the topic that its savepoint names counted as having read it, so the topic was neither sampled nor sorted.

## Fix
A stage of an import that starts at the start of every partition, with no record of any read, is prepared as in a new job. That also refuses a topic which another partitioner fits.

**Cost.** `RestoredJoinTest.anImportThatStartsAtTheEarliestRecordsLoadsAGrownTableWhole` fails without the fix.

## Test
Such a start samples its inputs, as a new job does.
