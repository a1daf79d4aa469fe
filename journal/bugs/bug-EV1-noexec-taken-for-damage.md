# EV1. With a `noexec` temporary directory, sound input was taken for damage

**Fixed.** Rank 1, lost data, if the operator followed the advice.

## How it showed
On real processes whose `java.io.tmpdir` was mounted `noexec`, a range blocked at the first zstd batch. `status` called it damaged and offered `reset-input`, which drops it.

## Cause
zstd and Snappy copy a native library to the temporary directory at their first use. Kafka's client wraps the error of loading it in the exception that it also throws for a bad batch.

## Fix
Workers, controllers and `copy-unread` load both at their start (`NativeCompression`). Using only a worker's `--dir` would have broken machines whose data disk is `noexec`, and a controller has no directory,
so they take the first of three directories in which a file can be executable. After a batch has failed to unpack, the reader packs and unpacks a record of its own. If that fails too, the fault is not the batch's.

## Test
`NativeCompressionTest` reads a batch in a JVM whose temporary directory is unusable, with and without a directory of its own.
