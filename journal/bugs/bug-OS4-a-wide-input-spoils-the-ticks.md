# OS4. An input of about 2,000 partitions makes everything a gap

**Open.** The manual allows 16,384. With replicas, about 1,000 may be enough.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. With 2,100 partitions on one near broker, a tick took 444 ms, and 24 of 46 ticks had no table. With 400, all 179 were complete. Only the ticks were judged, and no results.

## Cause
A broker's answer about a topic lists every partition, so `BrokerViews` waits 1 ms for each ten before it asks again. Confirming a leader needs that answer, and a tick waits only 0.2 s, as in [OS1](bug-OS1-a-distant-kafka-makes-everything-a-gap.md).

## Test
It has none. The pause is in the adapter, which the simulator replaces, and goes by the real clock. OS1's test shows what such slow ticks do to results.

## A way around it
Keep the inputs of a job with joins or broadcast lookups to a few hundred partitions.
