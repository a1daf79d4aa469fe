# GT1. Just after a growth, a range can take a watched time for a gap

**Open.** Wrong answer, while the job is healthy. The log names the gap.

## How it shows
In the simulator, a quiet input grows, and a sender whose clock is 0.3 s slow sends its first events. At one of 26 moments, one of them goes by its timestamp and misses an acknowledged change of a broadcast table. Controllers run throughout. d566e0a1f passes at all 26, but so did 76c0b153a at this one, so the race may be older than both.

## Cause
It is not traced. The range's gap reaches back to the last tick before the quiet time, as in [TZ21](bug-TZ21-a-tick-that-is-yet-to-come.md). A controller writes the last tick that lacks a record together with the first that has it, and the two can change places. `TickWindow.mayStillCome` waits only while no tick has the record, which would explain it.

To wait in every gap would cost each batch of a backlog 0.4 s. A cure should wait only if the first tick with the record is itself that young, or write the two in order.

## Test
`LookupsAfterAGrowthTest.norDoesItAMillisecondBeforeTheLastOfThosePhases` is expected to fail.
