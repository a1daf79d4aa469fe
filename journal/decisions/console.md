# The console, and measuring for it

An operator wants p99, hot keys and a move's progress for the whole job. A worker spends two microseconds on an event, and the
controller has half a core for a thousand workers, so neither can give much. Figures here are from a shared machine, once each.

## Measuring
- **Sample a fixed number of events a second, not a fixed share.** One in 64 would leave a quiet worker with no p99 and have a
  busy one take 8,000 samples a second. A worker takes about 1,000, at random gaps, and weights each by its gap. In a loop that
  does nothing else, that is 0.2 ms of each second at 15,000 events/s and 1.3 ms at 500,000, with 30 kB allocated at either rate.
  We did not look for it in whole runs, whose noise is far larger. In the demo, the console said 32 to 48 ms where the
  checker measured a steady p99 of 40.5 ms, and 183 ms at worst in the grow against 192. Keys sent at 300 and 168 a second were shown at 308 and 161.
- **Fixed, round buckets rather than HdrHistogram.** Its bounds are binary, so none is the 500 ms that an alert needs, and the
  engine would gain a library. Bounds a quarter apart add up across workers and give Prometheus its buckets exactly.
- **One heartbeat in four carries the last second**, in under 1,500 bytes whatever the input. Totals would survive a lost
  heartbeat, but the leader would have to subtract them across terms and takeovers. Prometheus gets totals from the workers themselves.
- **The leader's cost.** In a profile of `simulate --fleet 1000`, adding up vitals and following moves were 25 of the 683 samples in
  the controller's code. That leaves out decoding. An open console costs more: for a generated job of 1,000 workers and 4,000
  ranges, 3 ms on the wire and 4 ms of JSON for each scene, besides making the status. So all viewers share one scene, which is kept
  for twenty times as long as it took to make, up to 2 s.
- **Bytes landed are the controller's estimate less the bytes that the new owner says are left.** That needed nothing new from
  the transfer. The price is that the journal spans and the working set are not counted.

## The page
It has no build step, because a JVM project should not need a second tool chain. The charts are uPlot's, and the map is a canvas.
Scripts set only text, and the security policy forbids any string to become markup, since keys and reasons come from strangers.

Looking at it changed three things that no test had noticed:
- At 1,000 workers, cells with outlines were specks, and a move was glare. Below 20 pixels a worker is now one tank with a stripe for each range.
- Streams hid the labels, and white labels could not be read on hot cells.
- The plan that followed a preview picked other ranges, as the load had shifted a little. The preview now says that it may.

With that generated job in mid-move, Chromium with no GPU on three cores drew 24 frames a second, had no task over 50 ms, and held
310 elements. A scene was 690 kB, or 62 kB compressed.

## Several stages
The headline added up the events of all stages and timed single hops. A job of seven stages showed 10,700 events/s and a median of 34 ms, for 3,000 a second at about 130 ms.

Each heartbeat with vitals now has the events, busy time and latency of each stage that did anything. The leader counts only the inputs' events, and adds the latencies along the slowest path.
To carry each input's timestamp to the last stage would be exact, but it changes the records between stages and adds bytes to every one, so it was not built.

The `orders` example has two hops. It ran once on two workers at 3,000 records a second, with a client that timed each result. These are medians over 15 s:

| | the client | the old headline | the new |
| --- | ---: | ---: | ---: |
| events a second | 3,000 | 5,996 | 2,996 |
| median | 55 ms | 28 ms | 56 ms |
| p99 of a second | 82 ms | 57 ms | 105 ms |

A worker does two more additions for each turn of a range, and one more histogram update for each of its thousand samples a second. That was not timed.
