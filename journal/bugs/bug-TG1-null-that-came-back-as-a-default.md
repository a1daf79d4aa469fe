# TG1. A null in JSON state came back as its field's default

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of the fix of [TF1](bug-TF1-getter-with-a-default.md), who had written none of the code. A field under `@JsonInclude(NON_DEFAULT)` was null for "no limit", and the next event read 0.

## Cause
That fix excused a null if both objects were written alike. Here both null and 0 were left out.

## Fix
A null is excused only if its getter gives something else, and that is what is read back.

## Test
`JsonLossesTest.onlyTheGetterExcusesANull` fails without the fix.

## Attacked
A new tester, on real processes, reran the first case, which held.
