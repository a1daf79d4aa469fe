# AU2. In a gap, a sender whose clock was always a little slow misses changes

**Fixed.** The job had seen that clock for long enough to allow for it, and was healthy.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. One of two senders had always been 300 ms slow, and sent an event in answer to each change of a broadcast table. After a full stop, all 30 of its lookups missed the change. At 500 ms none did.

## Cause
In a gap, a lookup allows for the error that senders' clocks had before. For errors under 0.4 s, `SteadySkew.onPromptEvent` takes the least delay of all events, so one sound sender hides the slow one.

## Fix
`SteadySkew` also keeps the lag of the slowest sender of the last ten minutes, up to the 0.4 s by which any lookup may see later rows. An event counts only if Kafka still lacked it after its timestamp. The largest delay of all events would have been simpler, but one late read by the worker would then give a sound job later rows.

## Test
`GapsInTheTicksTest.norAfterAFullStop`.
