# E20. A worker publishes nothing for a minute when its commits slow down

**Open.** Rank 3, outage. When Kafka begins to take about ten seconds for a commit, a worker can publish nothing for a minute or more before it goes on by itself, with nothing lost or doubled. Mend the slow broker that `status` points to.

## How it showed
`tidewater chaos --job shop --operations`, [seed 9404](promise-checks.md#runs-of-tidewater-chaos), failed P15 in the drill with a slow follower. Each write took about 4.8 s, and a commit that waits behind another write takes twice that.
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
None has been tried. The longer lifetime above was only an experiment, and was not tested for safety.
The lifetime could follow the time that several commits in a row have taken, as far as the topic's limit on old stamps allows. One slow commit must still not lengthen it, since a pause looks the same.

## Test
`SlowCommitsTest.resultsGoOnComingWhenAWriteTakes` is expected to fail. It allows four writes' time with no result.
