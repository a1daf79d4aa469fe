# J2. A flow with two branches failed on records with no usable hash

**Fixed.** Rank 3, outage.

## How it showed
Found by a reviewer who attacked the fix of [A17](bug-A17-five-silent-mistakes.md).
This came with the fix of [A17](bug-A17-five-silent-mistakes.md), and was in no release. Every call failed if a record's `hashCode` threw, ran into a cycle, or hashed a fresh copy of an array, although no branch changed anything.

## Cause
`Fingerprint` trusted `hashCode`, which a job that never hashes its records need not get right.

## Fix
A part that cannot be hashed ends the fingerprint, and a fingerprint that differs each time counts as no change. So a real change to such a record can go unseen.

## Test
`SilentMistakesTest.aRecordWithNoUsableHashReachesEveryBranch` fails in all three ways without the fix.

## Attacked
With the fix taken out, the test failed in all three ways. A record with a collection that cannot be iterated reached both branches, and a change to a field before that collection was still seen.
