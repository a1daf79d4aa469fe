# TE6b. A worker whose clock is a little fast makes lookups in a gap miss changes

**Fixed.** The fix of [KB3](bug-KB3-a-fast-worker-spoils-a-joins-restart.md) caused it, and no release had it.

## How it showed
It was found in an outside test of 00a6ff5ef, on real processes. The worker was 0.3 or 0.7 s fast, and the senders had always been 300 ms slow, or the table's writer 300 ms fast. After a full stop, 198 of 1,249 lookups missed a change.

## Cause
`SteadySkew` subtracts the delay of a table's changes from that of the events. Since KB3 the events' delay left out the machine's lead, and the table's did not. So the lead was taken off the skew.

## Fix
`TableCopy` leaves the lead out too. It still calls a writer's clock fast only if that is so by the highest time of day, since it may be the brokers' clock that is slow.

## Test
`StampsInAGapTest.smallErrorsThatAddUpHideNoChange`, which has a planted bug.
