# The disk as a cache

## The problem
Nothing asked how full a disk was. A shrink onto a disk that was too small filled it, the worker's own flushes then failed, and the released worker could never leave. A worker that got SIGTERM
also stayed until its last file had been copied, which takes minutes, though the store had every one.

## Options
- **Cache blocks on the disk** as they are read. That follows the real heat, but needs a map of holes for each file, and a way to free a part of one. It was not built.
- **Refuse plans that do not fit.** A failover cannot be refused, so this would be needed besides, and never instead. A dry run warns, and a rescale gives a small disk less where it can.
- **Leave out whole files**, which [are now small](small-files.md). Reads already fall back to the store file by file, so this needed only a choice, in `DiskCache`. It keeps values, and then the thinnest layers.

A file that stays may take half of the reserve, but one comes back only if it takes none. No copy is deleted, and no range lands without one, until the store has shown the file.

## Runs
A worker with 1.4 GB and 10,000 events a second got SIGTERM. Its successor had `--disk-bytes 1GiB`, the copy was held to 30 MiB/s so that it would outlast the wait, and the store answered in 30 to 80 ms.
This is one run on four shared cores, with every answer right.

| | |
| --- | --- |
| the worker was gone after | 15.6 s |
| the worst second's p99 in the move; in the calm before it | 512 ms; 239 ms |
| the successor's disk at its peak; state only in the store | 715 MB; 686 MB |
| the worst second's p99 at the next quarter hour | 191 ms |

The early exit passed in the simulator and then twice failed to happen on real processes, which left after 23 and 28 s. Its wait was a multiple of `failure-timeout`, which a small local cluster doubles.
It would also have waited for the working set's read-ahead, which comes at leisure. It has since been made to [stay while events fetch from it](a-drain-that-stays.md).
