# Windows, joins and time to live

These are written on the public API alone, so they move and recover as any state does, and a job that does not use them does
not pay. Two things shaped them. Every changed cell and every timer is journaled, so an event should touch few. And behind a
re-key the senders interleave differently in every run, so a result must not depend on who came first.

## Decisions
- **Lateness is judged at the source.** There the watermark depends on the log alone; at a window behind a re-key it depends
  on speed. The price: an event that is late by its partition is set aside even if its window is still open. The gain is that a
  batch computation can say exactly what every query must give, late events included.
- **Two topics meet in one internal topic**, as a tagged union. Reading two partitions in one range would save the hop, but a
  checkpoint would need two offsets and replays would need the order between them. A `keyBy` makes no topic until the
  operator after it is known, so re-keying both sides is still one hop, and the topic gets that operator's name.
- **Sliding windows are panes** when aggregates can merge. A new pane sets one timer, and each window sets the next one's.
  On query 5, with five windows to an event, that journaled 390 MB against 1,016 MB for a cell and a timer for each window.
- **Sessions are cut into steps of one gap.** Keeping sessions by their start needs a search for the one before, which our maps
  can do only by a scan; and in a backfill one key can have thousands open. All events in one step are in one session, so an
  event changes one cell, and timers join neighbouring steps later. The scan was not built or measured.
- **Joins in event time wait for the watermark.** Joining on arrival is quicker and finds the same pairs, but a pair would
  carry the timestamp of whichever record came second, and a window after it would differ from run to run. So both joins
  sit behind the buffer that is also `inTimeOrder()`. That costs a timer for each key and timestamp.
- **Operators with state never feed each other within a stage.** At one instant timers fire in the order of their tags, so a
  window could close before an earlier one had given it its last result. Tags that sort by position would change with the code.
- **A time to live has one timer for a key and state**, which writes leave alone. A map also has a queue of its keys, of which a
  sweep takes 256 at most. A sweep that scanned the map would fail for good on one that is larger than a call may write.

## A mistake
At first a `BadRecordException` after a window, from a `keyBy` on a null say, made a dead letter of the window's *timer*. With
panes that also lost the timers of the windows that followed, and nothing said so. Reading the code found it; no test had. Now
it holds the range, and a stage with such an operator may not send all failures to dead letters.

## Checks
Windows, joins and expiry are compared with their definitions on random, disordered events, also with a move or a crash at
every event. Four off-by-one errors were planted by hand, in sessions, panes, the join's sweep and expiry; each failed a test.

## Rough speeds
One worker that had just started caught up on 6 million generated events, as JSON in 4 partitions a topic. It shared three
cores with the broker and the controller, on a machine that was heavily loaded by other work, and runs differed by up to 1.7
times. **These are for finding one's way**, and cannot be compared with other systems' NEXMark figures.

| query | events that it reads | of those, a second (lowest and highest run) | journal |
| --- | --- | --- | --- |
| 3 | 480,000 | 103,000 to 117,000, mostly warming up | 30 MB |
| 5 | 5,520,000 | 72,000 to 124,000 | 390 MB |
| 8 | 480,000 | 56,000 to 79,000, mostly warming up | 69 MB |
| 11 | 5,520,000 | 139,000 to 237,000 | 270 MB |

In a profile of query 11, Jackson took a third of the samples and adding to sessions a ninth. A source with a timestamp field
decodes each record twice, once for the watermark; that was 15% of the samples, which `EventTime.ofRecords` avoided until [A2](../bugs/bug-A2-rejected-record-moves-watermark.md).
