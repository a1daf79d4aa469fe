# OS4. An input of about 2,000 partitions makes everything a gap

**Fixed** from feature level 4. The manual allows 16,384 partitions. With replicas, about 1,000 may have been enough.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. With 2,100 partitions on one near broker, a tick took 444 ms, and 24 of 46 ticks had no table. With 400, all 179 were complete. Only the ticks were judged, and no results.

## Cause
A broker's answer about a topic lists every partition, so `BrokerViews` waits 1 ms for each ten before it asks again. Confirming a leader needs that answer, and a tick waits only 0.2 s, as in [OS1](bug-OS1-a-distant-kafka-makes-everything-a-gap.md).

## Fix
That of OS1; see [the decision](../decisions/a-slow-kafka-makes-wider-windows.md). The pause stays, since it protects the brokers. `LeaderCheck` also searched the whole answer for each partition, and now finds it at once.

## Test
`TickerTest.aKafkaThatIsSlowToConfirmGetsCompleteTicks` has confirmations that take as long as they did with 2,100 partitions. The pause itself is in the adapter and goes by the real clock.
