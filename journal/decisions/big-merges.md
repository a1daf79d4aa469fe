# What 10 GB a worker showed

Everything before had run at 1 GB a worker, where the page cache holds all the state and no merge takes long. The first run of
`bench share` on separate machines (2 cores and 4 GiB a worker, S3, commit `b954401`) had every answer right, and three faults
of design.

**Small merges waited behind a big one.** Loading stopped for 55 s. A worker had one merge thread and a range one merge at a
time, so while 860 MB runs were being written, snapshots piled up to the limit of 48 and processing was held back. Long merges
now have a thread of their own, and short ones go on above them. A long merge still cannot be paused, and there is one at a time.

**Uploads read each byte about thirty times.** A profile showed 56% of a worker's time in the merge thread, nearly all of it in
the upload, and 5 GB/s of garbage. Before a run is uploaded, each 256 KB piece is checked against what was written. The
directory store reads in big steps, so we had not noticed that every read checked a whole piece again; the S3 client reads a few
kilobytes at a time. The last piece is now kept. `DraftDiskTest` counts the reads.

**Four reads at a time are not enough for a disk.** When every meter needed one cold slot, a worker managed about 6,000 a second
and fell 6 s behind. Reads went in batches of 32 to four threads, which suits the page cache. Now they go in eights to 32.
