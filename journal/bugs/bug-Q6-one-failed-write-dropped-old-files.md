# Q6. One failed write made a restarted worker drop its old files

**Fixed.** Rank 2, lost data.

## How it showed
It was found by a reviewer, in an attack on [K5](bug-K5-damage-in-the-store-goes-unseen.md). In the simulator a restarted worker's disk refused a single write, and the worker deleted its old files before their copies in the store had been read.
Had one of those been damaged, the last good copy would have gone.

## Cause
A disk counted as full for the rest of its term once any write had failed.

## Fix
It counts as full only if it has refused a write before each of three of the leader's notices in a row. So a full disk holds up its worker for two `collection-interval`s longer.
A disk that stays full still gives up files that may be the last good copies, unless some damage is already known.

## Test
`StoredStateTest.aDiskThatRefusesWritesForAMomentKeepsItsOldFiles` failed before the fix. `aDiskThatStaysFullGivesUpItsOldFiles` has the other case.

## Attacked
With the fix taken out, its test failed. Three refused writes in a row, once a minute, did not make the worker drop its old files. It kept them for three minutes, just as it did in a run with no refusals.
