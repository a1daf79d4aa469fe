# Hedged fetches

## The problem
An old owner that paused for 1 s during a move cost more than one that died. A miss waited 750 ms for it, and it was then left alone for 3 s, in which hundreds of misses queued for the store.
One that stayed mute was tried again with real events after each ban.

## Decision
A miss stays open until anybody answers it. After about 50 ms it is read from the runs as well (`HedgedReads`). An old owner that times out is only pinged, and is asked again for all open misses when it answers.

We did not hedge all overdue misses at once. A read of the store cannot be taken back, and most hesitations are pauses of a collector that end before it would.
So four reads begin, and their number doubles every 20 ms until the old owner answers anything. Nor did we shorten the timeout, since a timeout also ends the copy of the working set.

We stopped the leaving worker of `bench moves-small --steps shrink` for 1 s with SIGSTOP, six seconds into the move. Each figure is one run.

| | added p99, ms |
| --- | --- |
| without hedging, with the store on a local disk | 861 |
| with it | 129 |
| with it, `--slow-s3 --bursts 10` | 420 |

A burst makes a few loads in a row, and each then takes several of the store's round trips. Two more runs with the slow store lost over 40% of their processor time to the host.
One added 79 ms to a steady p99 of 841. The other added 2,919 ms as the move began, before the pause, and we do not know whether hedging had a part in that.
All these runs came before the rule that an answer stops the doubling.

A hedge needs the range's spans, which come from the old owner in the first moments of a move. If it is slow just then, [they are hedged too](weak-old-owners.md).

## Where a miss goes
After several moves in a row, a miss used to pass through every owner in the chain. It now goes to the oldest copy that `Ancestry` knows to be right for its key. So it passes only through owners that wrote the key.

Once a new owner has evicted a page that it wrote, no old owner is right for that key, and its misses go to the store. We could lay the new owner's files over the old owner's answer,
but a compaction that dropped a deletion would then bring a cell back. Instead a range that has not landed lets written pages keep up to a quarter of its cache. We have not measured what that gains.
