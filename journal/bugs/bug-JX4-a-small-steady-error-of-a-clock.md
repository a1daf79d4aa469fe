# JX4. A backlog ignored a small error of a clock that calm had shown

**Fixed.** A broadcast lookup in a backlog allows for a steady skew of 25 ms to 0.8 s between the timestamps of its events and those of its tables.

It was part of [BV6a](bug-BV6a-a-wrong-clock-that-nobody-saw.md), and no release had it. With events stamped 0.3 s early, or changes 0.3 s late, an event in a backlog missed a change that was acknowledged 50 ms before it was sent.

**Cause.** `ClockError` judges each timestamp alone, and one that is so little early looks like a sender's ordinary delay.

**Fix.** `LeastDelay` keeps the least time from timestamp to reading, for a range's prompt events and for each table. `SteadySkew` is the difference, commits record it, and a backlog's lookups are later by it.
Every event in calm saw at least so late a table, so the allowance gives no later rows than calm did. It takes events in eleven different seconds to raise it, and one sound event ends it. `order-join --by stamps` turns it off.

**Wrong guess.** The events' delay alone will not do. Two senders that share one slow clock agree with each other, and would get later rows.

**Test.** Six cases of `BroadcastClocksTest.aSmallErrorThatWasSteadyInCalmShiftsNoRow` failed before. Its other three, and `oneSoundEventEndsTheAllowanceForASmallError`, guard sound jobs.

**Cost.** One number in each commit, so under 5 kB a round at 960 ranges, and no request.
