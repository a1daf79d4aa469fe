# Changed tests of reading input

Somebody who did not write these changes compared each with what it replaced.

| change | verdict |
| --- | --- |
| `FetchedRecordsTest` expects `DAMAGED` for a corrupt batch, where it expected `REFUSED` | As strict. It still needs a failure that names the partition and the cause, and a real damaged batch blocked its range. |
| `unpackingStopsWellPastTheLimit` became `unpackingStopsAtTheLimit` | Stricter. A limit of 2,000 bytes now allows one record where it allowed two, and two must come at 2,200. |
| `aBatchThatUnpacksWithoutBoundIsRefused` became `aBatchOfAGigabyteIsReadInPiecesAndUnpackedOnce` | As strict. The refusal was bug A5. What it guarded was memory, and each read is now held to 2 MiB on a batch sixteen times as large. |
| `FetchedRecordsFuzzIT` calls the new decoder, and allows 20 MiB of allocation beyond its base where it allowed 192 | Stricter. The offset, the limit and the checks of the columns are the same. It does not fuzz hard limits, which `FetchedRecordsTest` covers with sound batches. |
