# E20. A worker published nothing for a minute when its commits slowed down

**Fixed.** Rank 3, outage.

## How it showed
Found by a run of `tidewater chaos`.
`tidewater chaos --job shop --operations`, [seed 9404](../runs/promise-checks.md#runs-of-tidewater-chaos), failed P15 in the drill with a slow follower. Each write took about 4.8 s, and a commit that waits behind another write takes twice that.
The brokers' segments show that one worker wrote just one batch, of four records, with a stamp between the 27th and the 88th second of the drill, over all its partitions. Its next batches held up to 3,587 records each.
Its log names a stall that lasted about 70 s. The later stages waited for it, and five of their outputs had no result for 45 s or more.

## Cause
A batch leaves only on evidence that is under ten seconds old. A commit that takes about that long is no such evidence, so the queue searches and then waits for a fence check, which takes up to two commits more.
By then the search is too old as well. `EvidenceLifetime` does not count the first slow search, and then only doubles the lifetime after each. So three or four rounds pass in which nothing is sent.
One quick commit puts the lifetime back to ten seconds, so it can all happen again.

The real run logs none of these steps, so there this is inferred from the gap's length and from its being the same in every partition. The simulator shows it.

| every write takes | longest time with no result | with a lifetime of 60 s |
| --- | ---: | ---: |
| 9 s | 47 s | 11 s |
| 11 s | 89 s | 23 s |

## Fix
Records that a worker has never sent now wait for the next commit if their own was too slow, and need no search. If a search has been made and has grown old, they go on the latest commit.
The lifetime also doubles when a commit outlasts it that was sealed after another slow one had counted. So one pause still lengthens nothing.

A quick commit still puts the lifetime back, but that now costs one more commit, and not several searches. A batch is stamped with the time of its evidence as before, so the guards of [B3](bug-B3-held-back-batch.md) and [K24](bug-K24-skipped-record-comes-late.md) are untouched.
No format has changed.

The longest time with no result is now 8, 20, 32 and 34 s for writes of 6, 9, 10 and 11 s. The lifetime only doubles with each commit, so for writes of 25 s it is 112 s, which is between four and five writes.
That silence comes once, and from then on every write brings results. It is 96, 112 and 128 s for writes of 21, 25 and 29 s, which is one write more than the four that quicker ones are allowed.
Lengthening the lifetime in one step would save that write. But two long pauses of a process could then stretch it without limit, so the doubling stays.
In the simulator writes of 35 s never succeed, and the job stalls until they are quicker, as [the assumptions](../../docs/assumptions.md) say. No result was lost or repeated at any of nine delays from 11 to 60 s.

## Test
`SlowCommitsTest.resultsGoOnComingWhenAWriteTakes` allows four writes' time with no result. It fails for 9 and 11 s without the fix. The run on real processes has not been repeated.
`afterOneLongerSilenceEveryWriteBringsResultsWhenItTakes` allows five writes' time for writes of 21 and 25 s, and then asks for results from each write.

The fix changed how the planted bug `send-on-a-search-alone` shows. `OrderChecker` caught it at seed 14 before, and in none of 2,000 seeds after. `ExactlyOnceChecker` catches it at seed 417, so the entry now names that checker.

## Attacked
Somebody who did not write the fix has only read it, and found no fault.

- `awaitCommit` waits for one commit, which it asks for, and which a search would have needed too. If that one is too old as well, the queue searches. A finisher has no commits of its own, and never waits so.
- Records that may have been sent never take the new paths, and every batch still passes the check of its evidence's age.
- While the journal is waived, a commit counts at once and ends the wait, but is no new evidence. So the queue searches as before. The last real commit is then reported again and again, which can double the lifetime once, and no more.
- The queue hears twice of the commit that it waited for. The second time doubles nothing, and can at worst end a new wait early, which costs a search.
