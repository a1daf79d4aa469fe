# TO3. An import dropped fields of JSON state, and forgot what was abandoned

**Fixed.** Rank 2, lost data.

## How it showed
Found by a tester of savepoints, exports and imports, who had written none of the code.

- A misspelt field in an edited export was dropped, and the right one read as null. So was every key's field when the importing jar had renamed it.
- After an export and an import, code could have a field again that had been given up with `--abandon-state`. Some keys had its stale value, and others none.

## Cause
The import gave JSON to the job's codec, which ignores unknown fields, and did not look at what came back.
It also named the importing code as the only writer of the savepoint, although it kept bytes that earlier code had written.

## Fix
What the codec writes must have the fields that were given, and no others.

An export's first line now has the savepoint's `writers`, and `EarlierWriters` carries them into the import, state by state. The import is refused if its code could not take over a state
of which it keeps bytes, or of which something was abandoned. That covers every codec that describes its fields or names its format. A state whose cells were all rebuilt from their fields may still change its layout.

It costs some convenience. A field with no value must be given as `null`, and a job that starts from the import needs `--abandon-state` for an abandoned state, as it would from the savepoint itself.
An export of an earlier build has no `writers`, so only its fields are checked: export it again.

## Test
`ImportedFieldsTest`. Run again on real processes, the misspelt and the renamed field were refused by the import, the revived field at the start, and a correct edit counted.

## Attacked
A time to live could still change its clock, which is [TA1](bug-TA1-import-changes-a-clock.md).

A new tester, on real processes, tried misspelt, renamed and revived fields, and a correct edit. They held, but an import could still change a clock, which is [TA1](bug-TA1-import-changes-a-clock.md).
