# CT6. One offline partition of the journal kept a worker from joining

**Fixed.** A worker joins on any free partition of the journal that answers.

## How it showed
Found by reading, and shown in the simulator. The lowest free partition had no leader, and a new worker was not admitted although others were free.

## Cause
`Admissions.freeJournal` always chose the lowest.

## Fix
It passes over those that have failed since the last admission. If all have, it starts again, and does not grow the topic.

**Cost.** Each admission may first wait for an offline partition to fail.

## Test
`OfflineJournalTest` fails without the fix.
