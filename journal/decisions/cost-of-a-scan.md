# The cost of a scan

## The problem
A bill reads a meter's whole history, of 3,360 entries and 67 KB, from files. The plain job's files lay uncompressed, since LZ4 just missed its bar of a quarter.
So each of those bytes took room in the page cache, came from the device, and was copied in every move.

## Dense blocks
Of a cell's 20 bytes, 9 are the same in all its neighbours. A [dense block](../../engine/src/main/java/dev/tidewater/engine/storage/sst/DenseBlock.java) stores only the others, at feature level 4.
`CostOfAScan`, among the adapters' tests, has 38.7 KB of files for each key where it had 68.1. A bill from the device reads 51 KB where it read 85, and takes as much processor time as before.
