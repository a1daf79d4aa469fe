# TF3. JSON state lost its order where a field was declared by an interface

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of the fix of [TA3](bug-TA3-json-losses-that-passed.md), who had written none of the code. A `Queue` field held a `PriorityQueue`, and a `Map` field a `TreeMap` that ignored case.
Both came back as plain collections, and a healthy job gave wrong sums.

## Cause
That fix looked for a lost comparator only if what was read back was a sorted collection.

## Fix
Any comparator that is not read back is refused, and so is a priority queue that comes back as something else. The call fails, and its range waits for mended code.
A sorted map or set in its natural order still passes, since the declared type promises no order.

## Test
`JsonLossesTest.anOrderIsLostTooWhereTheFieldIsDeclaredByAnInterface` fails without the fix.

## Attacked
A new tester, on real processes, reran the first case, which held.
