# N12. A worker deleted a store that was at `DIR/runs`, and everything under `DIR/warm-up`

**Fixed.** Rank 2, lost data.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested the node's API, commands and defences.
The store was `data/runs`, and a worker was started with `--dir data`. Within seconds a complete savepoint had lost its runs, and a user's file under `data/warm-up` was gone.

## Cause
A worker takes every run in `DIR/runs` for its own leftover, and empties `DIR/warm-up`. It never checked that the directory was a worker's.

## Fix
A worker refuses to start if its store lies in either place, links followed. It also refuses if either has files although no worker has left its lock in the directory, or has a store's marker or manifest.
This costs nothing. It does not protect a user's files that are put there after a worker has used the directory.

## Test
Three tests in `WorkerDirectoryTest`. The two that take a directory fail without the fix, and the third is of the new check. In the first reproduction the savepoint and the file now stay.

## Attacked
A store behind a link, a `runs` that was a link to the store, a path with `..` in it, and another store one level down were all refused.
