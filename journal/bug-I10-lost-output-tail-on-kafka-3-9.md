# I10. On Kafka 3.9 an output's lost tail can go unreported

**Open.** Rank 3, lost data. On Kafka 3.9, if an output's only copy loses its tail in a crash just after a change of leader or a failover, and grows over the loss within seconds, `status` may not report the results that are gone. Use Kafka 4.4, or give outputs three replicas.

## How it showed
It was found by reading, with the fix of [K51](bug-K51-kafka-3-9-and-lost-disks.md), and a real 3.9 broker confirms it.

## Cause
Such a broker can keep its leader epoch through a restart. A publisher's receipts were looked at only when the epoch had changed or the log was shorter.

## Fix
It is partly fixed. With such a broker, each new socket puts every receipt that names a batch in doubt, and that batch is fetched and compared. That costs a few requests for each receipt, on 3.9 only.

It stays in doubt even if a later receipt has replaced it. A receipt that names no batch, as one that was renewed under a later leader or made by a search for a producer, is given one at the next survey.

What is left is a crash before that survey, or a producerless batch of a stranger's at the receipt's end, which looks like any other such batch. A controller that takes over also knows nothing of a receipt that was replaced before it did.
The direction is to have the search and the renewal name the batch at once, by its checksum.

## Test
`UnseenRestartTest` and `LoneCopyIT.aLostTailIsSeenOnKafka39` have the part that is fixed. `LoneCopyIT.aReceiptWithNoBatchShowsALostTailOnKafka39` is allowed to fail, and did. It depends on Kafka's timing, so it is not required to.
