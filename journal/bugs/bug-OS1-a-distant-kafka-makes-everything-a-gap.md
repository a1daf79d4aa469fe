# OS1. With Kafka 50 ms or more away, everything is a gap

**Fixed** from feature level 4. Lookups and joins got the rows of another time even in calm, and `status` said healthy.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. The broker was 70 ms from the job. With all clocks right, 54 of 56 windows got later prices, by up to 22 s. 143 of 145 lookups of a slow sender missed a change, and a `join` missed all 146 without asking. At 30 ms none was wrong.

## Cause
A tick takes six round trips in turn, or eight with followers, and they share one connection to each broker. `PollStep.PATIENCE` is a fixed 0.2 s, so every tick ends with its ends unconfirmed. `Ticker.write` takes such ticks for an outage of Kafka. A worker's `TableCuts` has the same limit.

## Fix
A poll waits as long as Kafka has lately taken, and that time makes a window wider and no gap. See [the decision](../decisions/a-slow-kafka-makes-wider-windows.md).

## Test
`GapsInTheTicksTest.alsoIfItIsFarAway` and `SlowKafkaTicksTest`. The simulator does not queue requests on a connection, so they have longer round trips than the real run.
