# V8. An upgrade that removed a field of a record in a set was accepted, and then a range blocked

**Fixed.** Rank 3, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested services, the warm-up, codecs and reads by name.
Two elements of one stored set differed only in the removed field. At that key's next event its range blocked with "two stored keys or elements read as equal".

## Cause
The codec refuses at run time what the comparison of formats allowed.

## Fix
`RecordFormat.lostFields` says whether a field is part of a set's element or a map's key, and `LostFields` refuses its removal even if it is named in `--abandon-state`.
The cost is that a field which was added there cannot be taken back, except from a savepoint. Put the new type in a new field, and give the whole old one up.

## Test
`FieldChangesTest.aFieldThatTellsASetsElementsApartCannotBeGivenUp` fails without the fix. Run again on real processes, the upgrade was refused.

## Attacked
The refusal did not cover a `Set` in JSON, whose elements would have merged without an error. It now does: see [U2](bug-U2-changes-that-descriptions-missed.md).
