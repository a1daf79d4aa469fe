# KN21. A growth during the load of a grown table blocked a new job for good

**Fixed.** Outage.

## How it showed
Found in an outside test of d85756c7. The job gave none of 100 results, and `status` said to start again under a new name.

## Cause
A growth stopped every range at once, and could not be followed while a range was within its preload file.

## Fix
A range finishes its file, whose records are older than the growth, and stops before Kafka's. The growth is followed once the files are released.

**Cost.** `GrowthAroundALoadTest.aSecondGrowthIsFollowedOnceTheOlderRowsAreLoaded` fails without the fix.

## Test
The table waits for the next collection of garbage.
