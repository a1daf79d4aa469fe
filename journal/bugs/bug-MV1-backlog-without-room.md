# MV1. After a long outage of the store, uploading the backlog needed disk that the backlog had used up

**Fixed.** Rank 3, hang.

## How it showed
Found in an outside test of d85756c7. With `store-outage-bytes` at 256 MiB and a disk of 352 MiB, the job gave 11,800 of 13,400 results, and none more in the 120 s after the store was back.

## Cause
`LsmMaintenance.flushParked` wrote a second copy of the oldest spill in order to upload it. That spill had been merged to 127 MiB, and 65 MiB were free. Two more mistakes were of the same kind. A merge of spills began whether or not it could fit. And after one spill had failed, there were no more until the store was back.

## Fix
A spill keeps its checksums and its claim on the collector (`DraftFiles`), and is uploaded as it is. A merge begins only if it leaves room for further spills. A failed spill is tried again after a second, from the end of the last good one.

Capping the size of merged spills would have been simpler, but a full disk has no room for a small copy either.

**Cost.** While a worker has a spill, the collector spares that worker's newer files. One copy of the backlog is no longer written.

## Test
`StoreOutageTest.aBacklogThatHasFilledTheDiskIsUploadedAllTheSame` and `aDiskThatIsFullForAMomentCostsOnlyThatMoment`. The first case gave all 13,400 results, 65 s after the store was back, on three shared cores.
