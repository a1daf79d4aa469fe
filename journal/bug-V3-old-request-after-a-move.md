# V3. After a move or a pause, a key's old request can end after its later ones

**Open.** Rank 2, wrong answer. A request that a fenced worker had already begun can still reach its service after the new owner's later ones, if it is held up for longer than the service's timeout, so a request that writes can leave an old value. Put a version from the key's state in each such request, and have the other system refuse an older one.

## How it showed
A key's first request took 25 s, and the job grew meanwhile. The new owner made all three of its requests, and the old one ended 24 s after them. A split on one worker did the same. The job's own results were right.

## Cause
A release discarded a waiting call, but neither ended its request nor waited for it. A worker that woke did not ask whether it had been fenced before it sent what was queued.

## Fix
Fixed for moves, and for fences as far as timeouts hold.

- A term has one request open for each key, whichever of its ranges holds the key.
- A release to another worker waits until the range's open requests have ended.
- A term begins a request only within `failure-timeout` of sealing a commit that counts (`RequestLease`). So a worker that wakes, or is cut off, begins none.
- A range that begins after a fence holds its requests for that lease and the service's timeout (`RecentFences`). A move in that time passes the wait on.

A job without services pays nothing. In one with services, a move stops a range for as long as its slowest open request, and for a minute at most.
After a failover, requests wait 11.5 s with the defaults. The first request after an idle spell waits for one commit. Assignments and handovers have one more field.

What is left cannot be fixed here. In run A a worker dies just before it sends a request. In run B it is frozen, or its packet is held up, at that same instant, for any length of time. The controller and the new owner
see the same in both. They must go on in A, so they go on in B, where the old request then arrives last. Only the other system can refuse it.

Both waits are too short for a request that stays open for over a minute. That after a fence is also too short for an old request to a service with a longer timeout than any that the new owner has asked yet, since services are not declared.
While every commit takes longer than `failure-timeout` the lease is granted all the same, or the job would stop.

## Test
In `OpenRequestsTest`: `aKeyHasOneRequestOpenThroughASplitOnItsWorker`, `aKeyHasOneRequestOpenThroughAMove`, `aNewOwnerWaitsOutTheTimeoutOfARequestThatAFencedWorkerMayHaveOpen` and
`aWorkerThatCannotShowThatItIsNotFencedBeginsNoRequest`. `aRequestOfAFencedWorkerThatOutlastsItsTimeoutIsNotOvertaken` is expected to fail.
In the first reproduction the rescale now takes 23.5 s, and the new owner begins 0.3 s after the old request has ended.

## Attacked
The tests fail when either wait is taken out. A move that waits for a request came through a second rescale, the old owner's death and a savepoint, and a move just after a failover passed the wait on.
Moves waited for fences that had nothing to do with them, which is [X2](bug-X2-move-waits-for-an-unrelated-fence.md).

With commits of 0.7, 1.4 and 2.5 s, requests went on. But while commits take nearly all of `failure-timeout`, the lease is held for only a moment after each. At 1.4 s one key made 62 requests in 90 s. A longer `failure-timeout` cures that.
An old request with a longer timeout can be overtaken only by requests to other services, since the first one to its own service waits for that timeout.
