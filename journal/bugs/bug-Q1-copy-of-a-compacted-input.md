# Q1. `savepoint copy-unread` copied what compaction had left, and said nothing

**Fixed.** Rank 2, lost data.

## How it showed
It was found by a reviewer who read the fix of [K14](bug-K14-compacted-input.md). On a real broker, a topic was compacted after the savepoint's offset, and the copy succeeded with fewer records than had been sent.
The new topic has no gaps, so the job that starts on it cannot notice.

## Cause
The copy reads with Kafka's own consumer, to which a gap looks the same whether compaction, an aborted transaction or a marker made it.

## Fix
`CompactedOffsets` reads the unread input once more with Tidewater's own client, which tells them apart. The copy names what was removed, and is refused unless it has `--skip-lost-input`.
That is one more pass over the input. A savepoint does not say which stages are tables, so the copy of a table's compacted input needs that option too.

## Test
`ProducerStateIT.aCopyOfUnreadInputSaysWhatCompactionHasRemoved`, on a real broker.

## Attacked
With `CompactedOffsets` made to find nothing, the test fails on a real broker.
