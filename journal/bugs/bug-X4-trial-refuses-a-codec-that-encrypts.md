# X4. The trial refused an unchanged codec that encrypts

**Fixed.** Rank 3, outage.

## How it showed
It was found by a reviewer, in an attack on [K37](bug-K37-unchecked-state.md), whose fix caused it. A codec that puts a random salt in each value was refused in every upgrade and every start from a savepoint, unless its trial was skipped.

## Cause
The trial asks a codec that describes no fields to write again every byte that it has read.

## Fix
The rule is left out where a codec gives different bytes for one value twice in a row. It costs one more encoding of each sample.

A codec whose bytes depend on something that decoding loses, such as the order of a hash set that it then compresses, can still be refused. The refusal names `--skip-trial`, which is the way past.

## Test
`FieldChangesTest.aCodecThatNeverWritesTheSameBytesTwiceIsNotRefusedForThat` fails without the fix.

## Attacked
With the fix taken out, its test failed. A salting codec that cannot decode what is stored, as with a wrong key, was still refused.
