# GT1. Just after a growth, a range can take a watched time for a gap

**Fixed.** It gave a wrong answer, while the job was healthy.

## How it showed
In the simulator, a quiet input grows, and a sender whose clock is 0.3 s slow sends its first events. At one of 26 moments, one of them went by its timestamp and missed an acknowledged change of a broadcast table. Controllers ran throughout.

## Cause
A controller does not write quiet ends again, so it writes the last tick that lacks a record together with the first that has it. The two appends changed places. A trace showed the range reading the writer's ticks 351 and 653, with 30 s between them, and 652 came 8 ms later. The fix of [TZ21](bug-TZ21-a-tick-that-is-yet-to-come.md) waits only while no tick has the record.

## Fix
`TickWriter` sends nothing more until Kafka has answered for the last tick of a quiet series.

The range could instead have waited while the first tick with the record is young. But that needs a guess at how late an append can be. And two ticks that change places across the end of a page would hide the earlier one from every later search too.

**Cost.** The first tick after a quiet time comes one round trip later.

## Test
`LookupsAfterAGrowthTest.norDoesItIfTheLastQuietTickIsSlowOnItsWay` holds that append up, and has a planted bug. The moment that first showed it is a case of the test before.

The fix redrew `GapsInTheTicksTest.alsoIfItIsFarAway`, which then failed. At 110 ms, two controllers' rounds can leave a window of 996 ms, whose record sees the window's end, as the guarantees say. The test had passed by the luck of its phases. It now has 130 ms, at which every window is wide, and a second test holds 110 ms to the stated second.
