# RD1. A merge and a restart give a range that is behind later broadcast rows

**Fixed.** Its backlog gets the rows that its neighbour had reached. The job is healthy.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A hot key's range was 20 s behind. A shrink merged it with its neighbours, and then its worker restarted. 7,281 of 10,603 lookups saw later rows, by up to 22 s. With no shrink, or no restart, none did. 9d552cb60 was right.

## Cause
The constructor of `TrackFloors` takes over a neighbour's keys with `KeyFloors.raise(hash, …)`, which also lifts `highest`. A checkpoint tells no keys apart, so `toStore(false)` stores that as the floor of all. Rejoining a key that has cooled is such a merge too.

## Fix
A merge goes by the closing checkpoints, which give each part's slice its own floor, and leaves out the handovers' floors of single keys. Those that are [ahead](../decisions/floors-that-are-ahead.md) are in the checkpoints too. So a merge now tells as many keys apart as a failover does.

## Test
`LaterPricesInABacklogTest.alsoIfItWasMergedWithOneThatIsAhead`.
