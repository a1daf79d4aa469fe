# TE5. A long call that met eleven pauses still committed the job's fallback

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of the fix of [TK9](bug-TK9-a-pause-times-requests-out.md), who had written none of the code. Each call made 300 requests, and the workers were stopped again and again for 80 s. In two runs, 20 and 10 of 20 calls gave the fallback.

## Cause
That fix ran a call again at most ten times.

## Fix
There is no limit. A failure that follows a pause is never the job's to handle.
The cost is time: a call that is longer than the gaps between pauses ends only when they stop, and repeats its requests until then. A worker that is throttled all the time does not learn that a service is down, and its ranges wait.

## Test
`PausedRequestsTest.noNumberOfPausesMakesAFailureTheJobs` fails without the fix. It replaces the test of the limit, which asked for the wrong answer.

## Attacked
A new tester, on real processes, reran the first case, and all 60 results were right. With workers stopped for 50 ms in every 200, one request with no answer stalled its range until that ended, and `status` said so. That tester also read the changed test, which is as strict about answers.
