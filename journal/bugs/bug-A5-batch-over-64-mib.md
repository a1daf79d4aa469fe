# A5. One record of 2 KB stopped a partition, and no remedy got past it

**Fixed.** Rank 1, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested what a job's author relies on.
A value of 70 MiB of zeros takes 2,332 bytes with zstd, and a broker accepts it. Its partition stopped for good. `skip-record` had no effect and `reset-input` was refused.
That was also reported as L6 and K50.

## Cause
A batch was unpacked whole, and one of over 64 MiB failed the read, below the level at which skips and dead letters exist.

## Fix
- `BatchReader` goes through a batch as a stream, so a batch may unpack to any size.
- A record of over `Log.MAX_RECORD_BYTES`, 20 MiB, is handed on with a kilobyte of its key and of its value, and is rejected like any bad record. It moves no watermark.
  The limit is a constant, so every owner decides alike. It is above the 16 MiB of a journal record.
- A read that must pass over more than 8 MiB goes to a thread of its own. That keeps its place in up to four batches (`OpenBatches`), since starting again
  for each read would take quadratic time.
- A batch that is damaged no longer hides the batches before it, and `reset-input` can pass it.

What it cost: a valid record of 20 to 64 MiB, or a larger uncompressed one, used to reach the job, and is now a dead letter.

An event whose own key is over 1 MiB is a bad record too, if what it emits fits no topic or it writes more than a call may. With a smaller key that is the job's fault, and blocks as before.

What it does not cover: a result that fits only a larger `max.message.bytes` blocks its range until that is raised.
A sender of batches that unpack to gigabytes still delays its partition for as long as unpacking takes.

## Test
`FetchedRecordsTest.aRecordOverTheLimitIsCutShortAndItsNeighboursAreWhole` and `aBatchOfAGigabyteIsReadInPiecesAndUnpackedOnce`, which replace a test that expected the refusal.
`SmallHeapIT` has a record of 70 MiB, and fails without the fix. In the first reproductions, run again, the record was rejected once and all the others had their results.

## Attacked
- Keys of 2.2, 9 and 19 MB still blocked their range. `skip-record` passed each, but any sender could do it again. They are now rejected, as described above.
  `SizeLimitsTest.anEventWhoseOwnKeyFitsNoOutputOrCommitIsABadRecord` fails without that. On real processes each went once to `rejects`, and a key of 2 MB still had its result.
- More than four partitions with very large batches took quadratic time, which is [M1](bug-M1-fifth-large-batch.md).
- A byte of a batch was changed on the broker's disk. The batch before it had its results, `status` named the offsets, and after `reset-input` so had the batch behind it.
- The inputs of the two unit tests were given to the old decoder. It refused the gigabyte, and handed on the record of 20 MiB whole, so both tests would fail.

With the limit on a record taken out, and one of 64 MiB on a batch put back, both unit tests fail.
