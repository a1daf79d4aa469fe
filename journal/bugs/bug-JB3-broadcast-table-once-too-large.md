# JB3. A broadcast table that had once been too large stopped its stages even after its rows were deleted

**Fixed.** Found in an outside test of d85756c7.

130,000 rows were added, and all but one deleted. The job stayed stopped through a restart, and `status` went on saying "delete some".

**Cause.** The size was judged after every read, so each new load gave up at the old peak.

**Fix.** The size is judged at a confirmed end. A history that does not fit in 64 MiB is [read in passes](../decisions/one-index-for-a-broadcast-table.md).
A record that is too large to read is a row that cannot be decoded, so replacing it is enough, unless its key has over 1,024 bytes.

**Test.** `BroadcastKeysTest.aTableThatWasFarTooLargeGoesOnOnceItsRowsAreDeleted`, and `RowIndexTest`.

**Cost.** A table may take 64 MiB of a worker's heap, where it took 32.
