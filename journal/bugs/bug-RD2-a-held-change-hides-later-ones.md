# RD2. A change that Kafka held up hides later changes of another spelling

**Fixed.** Events of a backlog get a row that had been replaced before they were sent. The job is healthy.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. Two writers spelt a table's JSON keys differently. While the worker was away, one broker's followers stalled for 5 s. In two runs, 68 and 78 of about 1,930 events missed acknowledged changes, up to nine each. None did with one spelling, with `--by stamps`, or when the broker was killed instead.

## Cause
`RowSpellings.placeInHistory` files an overtaken change by its timestamp, so it lies among changes that arrived before it. `RowHistory.firstUnseen` assumes that all the changes which an event sees come first. It stops at the held one, and gives the row before that.

## Fix
`RowHistory.insert` finds the change's place by the rule that found it overtaken: by arrival, and then by timestamps. If that place lies after its timestamp, it is filed as out of order, as in a job that keeps up. So are the held changes that had reached the join first, and must now move behind it.

Our first fix passed its test and not the finder's script: 119 of 1,930 events still missed changes. The test had one held change, which came last. Where the held ones came first, that fix squeezed the others in ahead of their timestamps, and had room for only one.

## Test
`OrderOfRowChangesTest.ABacklogWithAChangeThatKafkaHeldUp`.
