# TE1b. One straggler in a gap gives other keys the rows of the gap's end

**Fixed** from feature level 4, unless it raises its partition's watermark, which is part of [KN4h](bug-KN4h-one-early-stamp-gives-a-gap-later-rows.md). The job was healthy.

## How it showed
It was found in an outside test of 00a6ff5ef, on real processes. All nodes stopped for 25 s, and one late record arrived with a timestamp from before that. 72 of 162 windows and 181 of 1,080 events behind a `keyBy` then had later prices, by up to 24 s.

## Cause
Such a record can have arrived at any time of the gap, so it sees the gap's end. It was given that as its turn. But a partition's steps and due times never fall, so all the records behind it were put there too.

## Fix
A record that is stamped outside its gap, and raises no watermark, takes the turn that its partition has come to. A turn in a gap names only the least that a call sees. The record's own lookups still go by its times, so they see the gap's end, and that binds only its key. A timer that it sets goes by the timestamps of the records around it.

| option | why it lost |
| --- | --- |
| Keep its turn, and only leave out its step | A later stage would hold it until the gap's end. The watermark waits for held records, and so would every window. |
| Do the same for one that raises the watermark | A history that is sent in a stop, after its table, would have windows that miss that table's rows. |
| Date it by the next sound record of its partition | The first seconds of a clock that has just fallen behind would miss changes, which today they do not. |

The first fix took the gap's beginning from the ticks alone, so it did nothing after a restore. Seed 322 of the twins' `LOOKUP_BY_A_TIMER` showed that, and the checkpoint's time now counts too.

## Test
`StampsInAGapTest.aStragglerLeavesLaterWindowsTheirPrices` and `behindAKeyByItLeavesEventsTheirPricesAndMissesNoChangeItself`. The first has a planted bug, and `soItDoesAfterARestore` follows it.
