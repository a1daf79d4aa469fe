# ST2. Two ways to wrong counts on a mirror

**Fixed** before any release had it. Rank 1: the job in the other region would have counted the wrong events.

## How it showed
Both were found by reading, and then shown with two Kafkas and MirrorMaker.

1. With the settings in the manual, a record of an aborted transaction was in the mirror as a plain record.
2. `savepoint translate` with `--bootstrap` and `--mirror` in each other's place printed offsets and exited with 0. They were too high by twice the difference between the two logs.

The same run showed that `translate` printed the settings of its Kafka clients before the table, and so into the file.

## Cause
MirrorMaker reads uncommitted records unless it is told otherwise. And `translate` compared records, which a mirror has too, but never asked which topic the savepoint's offsets were of.

## Fix
The manual's settings have `read_committed`. `translate` compares each input's id with the savepoint's, and sets up its log before it opens a client.
`MirrorIT` takes its settings from the manual, and both of its tests failed before. `GivenOffsetsIT` checks the id in CI.
