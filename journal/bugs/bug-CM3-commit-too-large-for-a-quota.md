# CM3. A stall made a commit that was too large for the read quota, so a failover could not end

**Fixed.** Rank 3, hang.

## How it showed
Found in an outside test of d85756c7. With `consumer_byte_rate` at 500 KB/s, a worker wrote a commit of over 7 MB during a stall, and then died. Its ranges were down until the quota was lifted.

## Cause
A commit that carries the backlog of outputs can have 14 MiB, and was cut only if the topic refused it. Kafka never serves a batch of over ten seconds of the quota. By reading, a record of over 20 MiB that compressed well could also have been acknowledged, and then skipped by its readers.

## Fix
From feature level 1 every commit or control record of over 2.4 MB goes in parts, which d85756c7 reads. At level 0 a record that no reader could take is not sent, and `status` says why.

**Cost.** A header for each part. Ordinary commits stay whole.

## Test
`RecordsInPartsTest.noRecordIsMoreThanTenSecondsOfTheLowestReadQuotaThoughTheTopicWouldTakeIt` and `aRecordThatNoReaderCouldReadIsNotSentWhole`, each with a planted bug. `BetweenStagesTest` now adds up a commit's parts, so that it still limits the whole.

The first case's script sends load until it sees a batch of 5.5 MB. That never comes now, so it sends 100 MB more. The failover then took about the 100 s that the script allows,
which was another bug, [BX1](bug-BX1-failover-reads-an-old-burst.md). With both fixes the script passes unchanged.
