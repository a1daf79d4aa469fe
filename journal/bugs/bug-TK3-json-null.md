# TK3. `JsonCodec` committed `null`, which it could not read

**Fixed.** Rank 3, outage.

## How it showed
Found by a tester of codecs, who had written none of the code.
A job stored a field that one input lacked. The call succeeded, and the key's next event blocked the range. Mended code was refused by its trial. Sent to another stage, the same value blocked that stage.

## Cause
`encode(null)` gave the text `null`, which `decode` refuses. The engine passed null to any codec.

## Fix
`JsonCodec` refuses to write `null`, also for an output. The engine refuses null in a value, a map or a list, with or without a time to live, and in a record between stages, whatever the codec.
So the event that has the null fails, nothing of it is committed, and mended code goes on from it. A value with a time to live is still cleared by null.

A hand-written codec that could write and read null can no longer be given it there. A `null` that an earlier build has stored still has to be removed from an [export](../../docs/importing-state.md).

## Test
`NullValuesTest` and `JsonCodecTest.writesNoNull`. Run again on real processes, the offending event blocked, and the upgrade to mended code gave all results, for state and between stages.

## Attacked
A new tester, on real processes, tried null in state and between stages, and then mended code. That held.
