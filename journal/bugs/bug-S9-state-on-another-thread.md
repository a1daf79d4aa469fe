# S9. State that was read from a parallel stream gave wrong values

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested keyed state and its migration.
A function summed a map in a parallel stream. One call committed 250164 where the sum was 251650, and most others became dead letters with a decoding error.

## Cause
A call has one reader, one set of writes and one list of outputs, with no locks, and nothing looked at the thread.

## Fix
A coroutine knows its thread. State, scans, `emit`, timers and `call` throw on any other, with words that say why. The test kit does the same.
That fails the call like any exception, so it blocks its range, or makes a dead letter under `onFailure(DEAD_LETTER)`.

It costs one comparison for each use. A job that handed its context to another thread and waited for it is now refused too, although that worked as long as the state was in memory.

## Test
`OtherThreadsTest` tries eight uses, and each fails without the fix. Run again on real processes, no sum was wrong: the few calls that stayed on one thread were right, and the others gave no result.

## Attacked
Eighteen more uses were tried, with and without a time to live, among them lists and scans that had begun on the right thread. All threw, except those that touch no state: reading a time, getting a handle, and taking an entry that `hasNext` had already read.
