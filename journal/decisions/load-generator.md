# A load generator that checks everything and stays out of the way

**Problem.** Every answer must be checked, for a million meters with 3,360 slots each, by a process whose own pauses
would be counted as the engine's latency.

**The oracle stores no history.** Stored, it would be 54 GB. A slot's energy is a hash of seed, meter and slot, and
only slots that live traffic wrote are kept. A seal depends on all that came before it, so a bill or a late reading
replays the meter's history; together they are about one event in 900. A test holds this against stored profiles.

**The oracle runs where results arrive.** The sender only queues the event. When a result says "7 events", the
receiver applies the meter's events up to 7 and compares. No expected result is stored, so a backlog costs little.
Notices that overtake their result wait for it, which is also when their event's latency ends.

**A wrong guess: ZGC alone would do.** With a heap free to grow, the first run against a stand-in engine (a plain
consumer and producer) stalled for 20 s at 75,000 events/s: the sender was 4.6 s late and p99 was 11 s, with no collection in
progress. The heap was growing from 2.8 to 5.5 GB on a freshly booted virtual machine. With both JVMs' heaps touched at
start and held to that size, the same run had a p99 of 9 ms and the stall did not come back. Slow first touches of
memory are the likely cause; it was not proved. The report always gives the sender's lag, so such a run is easy to spot.

**What it can do.** Against that stand-in, on 32 shared cores: 1.4 million events/s sent and checked on four lanes,
with the stand-in as the limit; 1.1 million a second took 7 cores, and 75,000 about one. More takes more lanes or shards.

**A relay as a control.** When a broker was sick, nothing showed how much of a stall any client would have had. So the load generator now also
times [a plain relay](../../bench/README.md#the-relay). It runs in the same process, which needs no new role on separate machines and works for every engine.
The price is that it does not share the workers' network. Its five threads took 0.033 and 0.035 cores in two runs at 75,000 events/s with 40 partitions, on a busy
machine. Alone on a broker it raised that broker from 0.03 cores to 0.09 or 0.10. Its bytes are left out: at 20 events/s, where they would
double the figure, broker bytes an event were 1,055 with the relay and 1,087 without.

**Deleting consumed records** keeps the disk small. Records go only 15 s after everything scheduled up to then has been
answered, since a recovering engine may look a little way back in both its input and its outputs.
