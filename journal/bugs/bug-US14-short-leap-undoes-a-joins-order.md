# US14. A few milliseconds between a node's two clocks gave a join a later row

**Fixed.** A wrong answer, in a backlog with a change that its sender had held up.

## How it showed
Seed 2 of `simulate --job MENDED_TWINS` failed at 4f20f8f4b. A deletion was stamped 0.3 s before an event, and reached Kafka 0.8 s after it. Of two joins in a row, the first rightly left it out, and the second took it. Mends had no part in it.

## Cause
A join goes by timestamps while its node's time of day has gained on the monotonic clock, since two nodes' times then prove no order. Any gain over 5 ms counted.
The simulator's monotonic clock runs up to 5 ms ahead within a turn, which with rounding made 6. On a real machine, a small step of the clock would do the same. By reading, so could a pause between the two looks.

## Fix
Only a gain of over 100 ms counts. That is the limit for a leap that the node has followed, so a shorter one was ignored a moment later anyway. The checker is unchanged.

## Test
`RowChoiceTest.onlyALongLeapOfTheClockMakesTheOrderOfArrivalUnknown`. The seed passes at that commit with this fix alone.
