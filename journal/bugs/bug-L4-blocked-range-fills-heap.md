# L4. One blocked range made its worker run out of memory

**Fixed.** Rank 2, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested commits, outputs, inputs and the Kafka client.
A range was blocked on a quiet partition, beside busy ones with uncompressed input. After about 100 s its worker of 512 MiB ended with `OutOfMemoryError`. That was also reported as F6.

## Cause
Uncompressed records pointed into the array of the whole fetch response. Each queued batch of 150 bytes kept the busy partitions' bytes alive, and nothing counted them.

## Fix
`Columns` copies keys and values out of the response, and cuts its arrays to size. The [budget](bug-L2-input-budget.md) also counts the objects of each queued batch.
It costs one more copy of uncompressed input, away from the engine's thread.

## Test
`FetchedRecordsTest.recordsDoNotKeepTheRestOfTheirResponseInMemory`. The old code returned the response's own array.
Both first reproductions were run again, and the worker outlived them.

## Attacked
A response like the test's was given to the old decoder, which returned an array of 1,048,576 bytes where the test allows 2,200. So the test would fail without the fix.
Copying altered no record in the comparisons under [L2](bug-L2-input-budget.md#attacked).

With `Columns` changed to point into the response again, the test fails.
