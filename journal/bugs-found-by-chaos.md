# Bugs found by `tidewater chaos`

## A worker crashed when an S3 read timed out at the wrong moment
**Found** by the first run of `ChaosIT` on two cores: a new owner was paused for 6 s while it read runs from the store, and
exited with 70 as soon as it woke. `ConvergenceCheck` reported the crash. No answer was wrong.

**Cause.** The read's 3 s timeout fired while the thread was taking a connection from the pool. The AWS SDK then throws its
HTTP client's bare `CancellationException`, not an `SdkException`. `S3Store` let it through, and an unchecked exception
from a task is taken for a bug, which ends the process. The simulator cannot see this: it does not run the adapters.

**Fix.** `S3Store` turns anything that the SDK throws into an `IOException`, so the call is tried again.

**Regression test.** `S3StoreTest.anUncheckedExceptionFromInsideTheSdkIsOnlyAFailedCall`.

## A false alarm: the fence that is never trimmed
The first run against a cluster started by `tidewater up` reported one record left in each of two journal partitions. Both
were the fences of released workers. An unused partition is trimmed up to its fence and not past it, which pins nothing;
the checker's own cluster had reused every partition. The check now excuses a partition only if its oldest record decodes
as a fence and its end has not moved. Every other old record must still go.
