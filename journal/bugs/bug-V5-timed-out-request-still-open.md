# V5. A request that timed out freed its place although it was still open

**Fixed.** Rank 3, broken promise.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested services, the warm-up, codecs and reads by name.
With a limit of 10 and a handler that ignored interrupts, the other system had 1,000 requests open from one worker, 50 of each key.

## Cause
`ServiceRequests` took the reply at the timeout for the end of the request.

## Fix
The `Tasks` port reports a handler's end apart from its reply. The function still gets its `ServiceException` at the timeout. The place is freed, and the key's next request made, only at the end.

It costs availability. A handler that never returns stalls its key's range at that key's next request, and enough of them stall the service, where the job used to go on with its fallback.
`status` names the service after `call-timeout`, and says to restart the worker. A new term starts counting afresh, which is part of V3.

## Test
`OpenRequestsTest.aRequestThatHasTimedOutKeepsItsPlaceUntilItEnds` and `aKeysNextRequestWaitsForOneThatHasTimedOut` fail without the fix. `TaskPoolsTest` covers real threads.
Run again on real processes, 10 requests were open at most, one for each key, and `status` said why the job waited.

## Attacked
On real processes, handlers that ignored their timeout of 200 ms for 1.5 s were mixed with quick ones in eight ranges. At most 10 requests were open, and one for each key, and the job was healthy afterwards.
