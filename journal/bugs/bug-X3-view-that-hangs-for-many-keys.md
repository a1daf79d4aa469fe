# X3. A reader could still end a worker with each new key whose view hangs

**Fixed.** Rank 2, outage.

## How it showed
It was found by a reviewer, in an attack on [K17](bug-K17-view-that-hangs.md). Reads of six keys cost six restarts. Where the view exhausted the heap instead, reads of twelve keys cost 25.

## Cause
Only the key that had hung was declined, and a reader chooses the keys.

## Fix
Once three keys' views have hung, every worker with that build declines all views of the stage, and `status` says so. Deaths for want of memory count together for all of a stage's views, so after the first each one stops its key. That makes four restarts, and more if a read is repeated before a death has been reported.

The cost is that such a reader can now stop the stage's views, until an upgrade or `retry-record`. Events and reads by name go on.

## Test
`DeadlyCallsTest.aViewThatHangsForManyKeysCostsOnlyAFewRestarts` and `soDoesOneThatExhaustsTheHeapForManyKeys` fail without the fix.

## Attacked
With the limit of three keys taken out, both tests failed, and with deaths counted for each key the second did. The limit held when the controllers were killed and started again after each read.
