# TK13. A read by name left out which case of a sealed interface a value is

**Fixed.** Rank 3, incomplete answer.

## How it showed
Found by a tester of codecs, who had written none of the code.
`Owes(500)` and `IsOwed(500)` were both shown as `{"cents":500}`. The stored state was right.

## Cause
A record was shown by its fields alone. Anything over 32 levels deep was shown as `"..."`, although `Codecs.record` stores 128.

## Fix
A record that implements a sealed interface is shown with `"@type"` and its class's simple name. An import takes that field, and still takes an earlier export that lacks it. Values are shown to 160 levels.

A client that compares such answers as text sees one more field.

## Test
`ImportedFieldsTest.theCaseOfASealedInterfaceIsShownAndCanBeGiven` and `aDeepRecordIsShownToItsEnd`. Run again on real processes, the two keys had different answers.

## Attacked
A new tester, on real processes, reran the first read, which held.
