# TA3. Four losses passed `JsonCodec`'s comparison

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of earlier fixes, who had written none of the code.
In state, a `TreeSet` lost its comparator, a `LinkedHashMap` its order, a raw map's `Long` keys became strings, and a null that was left out came back as its field's default.

## Cause
The comparison of [TK4](bug-TK4-json-without-its-fields.md) took all four for other forms of the same value.

## Fix
Each now fails the call, as does a number in a raw set that comes back as another class. No bytes change. A job that declares a `LinkedHashMap` and does not need its order must declare a `Map`.
Fields that a subclass adds to a collection are still not compared.

## Test
`JsonLossesTest.anOrderAKeysTypeAndANullAreLossesToo`. Run again on real processes, the first such call blocked its range with nothing committed.

## Attacked
A new tester, on real processes, reran the first cases, which held, and found [TF1](bug-TF1-getter-with-a-default.md) and [TF3](bug-TF3-order-lost-behind-an-interface.md).
