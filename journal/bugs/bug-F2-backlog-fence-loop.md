# F2. A backlog of small zstd batches had a healthy worker fenced again and again

**Fixed.** Rank 1, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested gray failures, backlogs and long fault runs.
A worker came back to 1.3 million readings on 160 partitions, one to a zstd batch. It was fenced as stuck every ten seconds, and committed nothing.

## Cause
Responses of up to 16 MiB were unpacked on the one Kafka thread, with a new decompressor for each batch. That took seconds, in which no commit was answered.
Reads of the journal then waited behind the input, and so did each new term behind the reads of the last.

## Fix
`Unpackers` has a thread each for journals, for input that keeps up or is read for the first time, and for backlogs. One read unpacks about 500 compressed batches at most.
Backlogs get 4 MiB of a request, and none while their thread is behind, so other reads pass them. The reads of a term that has ended are still answered, but no longer delay a commit.

It cost up to four more threads in a node, and two more hand-overs between threads for each read that has records. One-record batches are no quicker to unpack than they were.

## Test
`KafkaLogIT.aBacklogOfSmallCompressedBatchesHoldsUpNeitherTheJournalNorANewOwnersFirstRead`. Without the fix, an append and two reads are answered only after all 50 reads of the backlog. With it, they were after 2.
In the first reproduction, run again, the worker was never fenced, and caught up.

## Attacked
Backlogs of batches that unpack to 500 and 900 MB, on 4 to 16 partitions, and of large uncompressed batches on 320, were read on a crowded machine with a failure timeout of 3 s. The worker kept committing.
For the decoding itself see [L2](bug-L2-input-budget.md#attacked).
