# X41. `JsonCodec` took a number in an input for an enum's constant

**Fixed.** Rank 2, wrong answer.

## How it showed
A tester of codecs suspected it, and a developer who had not written that code showed it.
`{"tariff":1}` was read as the second constant, whatever the sender meant by 1.

## Cause
Jackson reads a number as a constant's ordinal.

## Fix
In an input that is a bad record, unless the enum is written as a number: by `@JsonFormat`, `@JsonValue` or the mapper. Stored state is read as before.

## Test
`JsonInputsTest.aNumberIsAnEnumsConstantOnlyWhereItIsWrittenAsOne`.

## Attacked
A new tester, on real processes, found that plain enums held, and that those with codes did not, which is [TF2](bug-TF2-number-for-an-enum-with-codes.md).
