# WD1. Writing a large broadcast table again blocks a job that keeps up

**Fixed.** The lookup's ranges asked for `order-join`, and that remedy gave the waiting events later rows, although Kafka still had the right ones.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A table had 100,000 small rows, which is within its limit, and its owner wrote them all again in about a second. All 8 ranges blocked, and about 2,250 of 4,300 events had no result. Rewriting a fifth of the rows did no harm.

## Cause
`TableCopy` reads as fast as it can, and events are a fraction of a second behind it. `TableHistory.makeRoom` drops the oldest changes at 32 MiB, which is about 70,000, whoever still needs them. Nothing reads a dropped version again.

## Fix
A call whose row has been dropped waits while [a second copy](../decisions/reading-dropped-versions-again.md) reads it again.

## Test
`LargeBroadcastChangesTest.alsoWhileAllOfItIs`, and `DroppedVersionsTest`.
