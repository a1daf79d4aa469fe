# F7. A partition gives no results while the job is called healthy

**Open.** Rank 2, wrong answer. While a broker takes writes to an output and does not answer, `status` says healthy for 43 s, or for 91 s with `request.timeout.ms=30000`. Also alert on the age of the newest result that your consumers have.

## How it showed
On real processes, large packets from a worker to the broker of one output partition were dropped. That partition gave no results, and the job was first called unhealthy after 43 s. The project's own limit is 30 s.

## Cause
`RangeProgress` follows committed offsets, which go on rising until 8 MiB of outputs are waiting. So only `OutputQueue.problem` can tell, and it says nothing before the third failure in a row.

## Fix
Nothing has been tried yet. Report the age of the oldest commit that is not published, and call it a stall after the same 6 s as a range.

## Test
`OutputOutagesTest.aJobWhoseOutputDoesNotAnswerIsUnhealthyWithinHalfAMinute`, in the simulator, is expected to fail.
