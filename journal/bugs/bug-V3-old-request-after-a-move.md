# V3. After a move or a pause, a key's old request can end after its later ones

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested services, the warm-up, codecs and reads by name.
A key's first request took 25 s, and the job grew meanwhile. The new owner made all three of its requests, and the old one ended 24 s after them. A split on one worker did the same. The job's own results were right.

## Cause
A release discarded a waiting call, but neither ended its request nor waited for it. A worker that woke did not ask whether it had been fenced before it sent what was queued.

## Fix
Fixed for moves, and for fences as far as timeouts hold. Beyond that, handlers get a [fencing token](../decisions/fencing-tokens.md), by which the other system can refuse the old request.

- A term has one request open for each key, whichever of its ranges holds the key.
- A release to another worker waits until the range's open requests have ended, however long that takes. After a minute `status` names the wait, and the way out, which is to restart that worker.
- A term begins a request only within one lease of sealing a commit that counts (`RequestLease`). So a worker that wakes, or is cut off, begins none. The lease is `failure-timeout` at first, and doubles whenever two commits in a row outlast it.
- Its checkpoints state that lease plus the longest timeout that it has used, and no request begins until a commit that counts has stated enough for it.
- A range that begins after a fence holds its requests for as long as the fenced owner's checkpoint says (`RecentFences`). A move or another failover in that time passes the wait on. `status` names a wait of over a minute.

A job without services pays nothing. In one with services, a move stops a range for as long as its slowest open request, and a handler that never returns stops it until its worker is restarted.
After a failover, requests wait 11.5 s with the defaults, and up to an hour with long timeouts. The first request after an idle spell, or after its worker has gained a range, waits for one commit. Assignments, handovers and checkpoints have one more field.
An older build states nothing, so after its fence the new owner goes by the timeouts that it has seen itself, up to a minute.

What is left cannot be fixed here. In run A a worker dies just before it sends a request. In run B it is frozen, or its packet is held up, at that same instant, for any length of time. The controller and the new owner
see the same in both. They must go on in A, so they go on in B, where the old request then arrives last. Only the other system can refuse it.

A service with no timeout is the same case from the first instant, since there the new owner would wait for ever in A. Any timeout of over an hour is taken for none, and counts as a minute. That line is a choice, and not proved.

## Test
In `OpenRequestsTest`: `aKeyHasOneRequestOpenThroughASplitOnItsWorker`, `aKeyHasOneRequestOpenThroughAMove`, `aNewOwnerWaitsOutTheTimeoutOfARequestThatAFencedWorkerMayHaveOpen` and
`aWorkerThatCannotShowThatItIsNotFencedBeginsNoRequest`. `aRequestOfAFencedWorkerThatOutlastsItsTimeoutHasALowerTokenThanThoseThatOvertakeIt` replaces an expected failure, which asked for what the two runs above rule out.
In the first reproduction the rescale now takes 23.5 s, and the new owner begins 0.3 s after the old request has ended.

## Attacked
The tests fail when either wait is taken out. A move that waits for a request came through a second rescale, the old owner's death and a savepoint, and a move just after a failover passed the wait on.
Moves waited for fences that had nothing to do with them, which is [X2](bug-X2-move-waits-for-an-unrelated-fence.md).

With commits of 0.7, 1.4 and 2.5 s, requests went on. But while commits take nearly all of `failure-timeout`, the lease is held for only a moment after each. At 1.4 s one key made 62 requests in 90 s. A longer `failure-timeout` cures that.

A second look found three gaps that the two runs above do not excuse. Both waits ended after a minute; the new owner knew only the timeouts that it had met itself; and while commits were slow the lease was granted all the same.
`aMoveWaitsForARequestThatIsOpenForMinutes`, `aMoveThatAHandlerNeverLetsEndIsNamedAndEndsWhenItsWorkerIsRestarted`, `aNewOwnerWaitsOutALongTimeoutOfAServiceThatItHasNotAskedYet` and `aNewOwnerWaitsOutTheLongerLeaseOfAWorkerWhoseCommitsWereSlow` fail without their fixes.
The second replaces a test which asked that such a move end by itself after a minute, with the request still open.

A third look reran the first reproductions on `2aaed424`. In the move and the split, the new owner began 0.05 to 0.14 s after the old request had ended. In the storms with rescales and with pauses, of 3,000 results each, no request began while another of its key was open, or ended after a later one.

- `replace-journal --go-back` went on from a checkpoint that stated no bound, so a request with a timeout of five minutes was overtaken. Such checkpoints now state it, and `LongRequestsTest.aRangeThatGoesBackToItsSnapshotWaitsOutTheTimeout` fails without that.
  They lag by up to `collection-interval`, so a longer timeout that was first used since then is not covered.
- A plain `replace-journal` waited for ever behind a handler that hung, which is [Y22](bug-Y22-replace-journal-waits-for-a-handler.md).
- A job from a savepoint that carried a bound of five minutes made its first request at once.
- A job whose nodes had all been down for ten minutes, with no request open, still waited 304 s for its first request. A new leader cannot know when the fence was, and the bound never falls. That costs only time.
- By reading, the lease doubles only after two commits that each outlast it, so it stays under twice the slowest commit. It starts afresh in each term.
- On real processes a worker got SIGTERM while a handler was stuck in native code. Its range stood still, `status` named the handler, and the worker exited undrained when `--drain-timeout` had passed, after three minutes.
