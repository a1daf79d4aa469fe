# X22. A codec with a constant that differs in each process grew the control state for ever

**Fixed.** Rank 3, outage.

## How it showed
Found by a reviewer who attacked the fix of [K37](bug-K37-unchecked-state.md).
A hand-written codec has a final field with a random id. Each worker that is put to work adds one more schema to the job's writers, which are never dropped, and are in every snapshot of the control log and every savepoint.

## Cause
The hash of [K37](bug-K37-unchecked-state.md) covers a codec's constants, and is part of the schema.

## Fix
A worker of the build that is already at work adds no writer if only its hashes differ (`Provenance.isKnownButForPrints`). It costs nothing. Such a codec still needs `--same-fields` at each upgrade, since its constants have changed.

## Test
`ChangedCodecTest.aCodecWithAFieldThatDiffersInEachProcessDoesNotGrowTheControlState` fails without the fix.
