# V3. After a move or a pause, a key's old request can end after its later ones

**Open.** Rank 2, wrong answer. When a key moves to another worker, or its worker is paused and fenced, its old request to a service can still be open, or even begin, after the new owner has made later ones, so a request that writes can leave an old value. Put a version from the key's state in each such request, and have the other system refuse an older one.

## How it showed
A key's first request took 25 s, and the job grew meanwhile. The new owner made all three of its requests, and the old one ended 24 s after them. A split on one worker did the same. The job's own results were right.

## Cause
A release discards a waiting call, but neither ends its request nor waits for it. A worker that wakes does not ask whether it has been fenced before it sends what was queued.

## Fix
Partly fixed. A term has one request open for each key, whichever of its ranges holds the key, so a split or a merge on one worker is in order now.

Between workers nothing has been tried. A release could wait for its range's open requests, but that would stop the range for up to a service's timeout in every rescale, against the promise of 500 ms.
It would be better to hand the open keys to the new owner, which would hold back only their requests. No worker can stop a request that is on the wire when it is paused or killed, so that case needs the other system's help.

## Test
`OpenRequestsTest.aKeyHasOneRequestOpenThroughASplitOnItsWorker` fails without the partial fix. `aKeyHasOneRequestOpenThroughAMove` is expected to fail.
