# TK9. A short pause of a worker made its open requests time out, and the job's fallback was committed

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of the job API, who had written none of the code. A job caught `ServiceException` and emitted "unknown", as the guide's example does. Its service had a timeout of 500 ms and always answered within 70.
The worker was stopped five times for 0.8 s, too briefly to be fenced, and 48 of 3,000 results were "unknown". The job was healthy. PR15 says that a pause may cost only time.

## Cause
A request's timeout counted the time in which the whole process stood still. On waking, the timer won the race with the answers that were in the sockets.

## Fix
A worker measures its own pauses (`PauseMeter`), of 40 ms or more. If a request fails, and pauses took a tenth of its time or more, the job never sees that failure. The call is run again from its start, under the usual lease.
That holds for any failure, since a handler may have a timeout of its own. The call is run again, and not only the request, since a handler may have used its request up.
To lengthen the timeout instead would have lengthened what a new owner must wait out after a fence.

It costs repeated requests after a pause, as after any other failure of a worker, and one thread that wakes every 10 ms in a worker that calls services.
At first one call was run again at most ten times, which is [TE5](bug-TE5-eleventh-pause.md).

## Test
`PausedRequestsTest.requestsThatFailAcrossAPauseAreMadeAgainInTheirKeysOrder` fails without the fix, and the others in that class check its limits. `TaskPoolsTest.aFailureSaysWhetherTheProcessStoodStillMeanwhile` checks the measurement.

## Attacked
A new tester, on real processes, paused workers 60 times during calls of 3 and of 100 requests, and all 18,360 results were right. Real failures still reached the job. Longer calls led to [TE5](bug-TE5-eleventh-pause.md).
