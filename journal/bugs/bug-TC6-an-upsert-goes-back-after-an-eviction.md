# TC6. An upsert topic ended on a key's old value if the key left the cache in mid-commit

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of timers and event time, who had written none of the code. An upsert output had a `CopyingCodec`, and the cache was small. A key wrote state, and its next event waited for a service and then emitted an upsert.
A later event of the key emitted another in the same commit. For 2 of 30 keys the topic had the newer value first and the older one last. The job was healthy. PR22 forbids that.

## Cause
A call that begins when its key has already written in the open commit leaves its upsert to be added when the commit is sealed. Only the key's entry in the cache remembers that, and the write keeps the entry there.
A call that waits can end in a later commit, in which its key has written nothing. The entry was then evicted, the next event knew of no such upsert, and added its own ahead of it.

## Fix
An upsert is held back only if its key has a write in the commit in which its call ends. Otherwise it is added at once. That costs one more record in such a commit at most, and no format has changed.

## Test
`EvictedUpsertTest` fails without the fix.

## Attacked
A new tester, on real processes, reran the first case, and tried random upserts with a rescale and a kill. That held.
