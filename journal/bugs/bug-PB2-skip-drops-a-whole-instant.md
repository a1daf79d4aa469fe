# PB2. A skip behind `joinAsOf` dropped all of a key's records of that instant

**Fixed.** Loss, and wrong answers until the row next changed.

## How it showed
Found in an outside test of d85756c7. At one timestamp a key had a change of its row, a sound order, and an order on which the joiner threw.
`skip-record --dead-letter` lost all three, and the dead letter had no value. `inTimeOrder`, `intervalJoin` and `erasedBy` did the same.

## Cause
`TimeOrder` releases a key's whole instant from one timer, and the skip deleted that timer.

## Fix
A `SkippedTimer` takes its place. It runs the instant's records one in each call, and gives up the first that fails. The dead letter has that record's
value, as the stage's topic had it. [The decision](../decisions/exact-skips.md) has the options.

If a codec cannot read a held record, the call that gives it up fails too, and the range blocks again. Mend the codec then: a second skip drops the instant.

## Test
`SkipsInOperatorsTest`.

## Cost
`Feature.EXACT_SKIPS`, level 2. Below it such a skip waits, and `status` says to raise the level. A record that hangs, and is not alone in its
instant, hangs once more and takes a second skip. Every timer's tag is searched for two characters. No message is added, at any size of fleet.
