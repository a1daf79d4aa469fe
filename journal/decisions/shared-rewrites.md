# Workers rewrite a savepoint for other partitions

## The problem
One controller thread rewrote all the state of a stage whose number of partitions had changed. It took [13 s for 488 MiB](changing-inputs.md#another-number-of-partitions), which would be 14 hours for 2 TB.

## The options
Only the last was built.

| option | |
| --- | --- |
| Start on the saved partitions, and follow the input | It exists, and needs no rewrite. But it [never moves keys](growing-inputs.md#why-keys-are-still-not-moved), so it cannot go to another topic or to fewer partitions |
| Let new ranges filter the old files as they read | Every path that reads or copies state would need the filter, and timers would have to be split as they are read |
| A task for each old partition | Each writes a small file for every new partition, and a key then has as many layers as it has possible origins |
| A task for each new partition | From 40 to 41, all the state is read 41 times |
| **A task for each slice of hashes, in each class of partitions** | Chosen. Each byte is read once, nothing is shuffled, and the new files do not overlap |

A piece has at most 64 new partitions and 1 GiB. A larger class is read once for each 64, since its pieces would otherwise outgrow a disk or make files of 1 MB.

The pieces go to workers that are still asking to join, so no job exists in a half-made state, and the control log has no new record. The price is that a new leader starts over.
The controller runs the same code while nobody helps. Only its own failures refuse the start, so one worker with a bad disk cannot.

## Measured
Imported metering state went from 5 partitions to 8, on an S3 that answers in 30 to 80 ms. The time is from the controller's log, between the start of the rewrite and the job's creation.

Two workers shared four cores with the S3 server, the broker and the controller. They took 62 s for 1.9 GB, in one run. That is 31 MB/s, and no faster than the controller had been on a local store.
The gain must come from more machines, and that has not been measured.

In a run with 136 MiB, one of two workers was killed while it wrote. The other took its two pieces, and the job started with 136 MiB. Its contents were not compared; `SharedRewriteTest` does that in the simulator.

## A wrong guess
The first scripted tests of dying workers passed without any fault having struck, since the simulated rewrite was over before they began. Two others failed for that reason, which gave it away. They now assert that no file has been written yet.
