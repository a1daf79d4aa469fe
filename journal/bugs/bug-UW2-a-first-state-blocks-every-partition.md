# UW2. An accepted upgrade that gives a source its first state blocks every partition

**Open.** It takes keys with several spellings, such as JSON, and a sender that spells them unlike the job's codec.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A job read JSON keys and went straight to a `keyBy`. Its next release first dropped repeats by key. The dry run warned of nothing and `upgrade` succeeded. 8 of the next 10 readings had no result.

## Cause
`KeyLayouts.chooseFor` makes a source with no state `CHECKED` for good. `KeyCheck.fails` begins to refuse other spellings with its first state, when the new code already runs.

## Test
`OperatorsDeadEndsTest.alsoIfItsSendersSpellKeysUnlikeItsCodec` is expected to fail. It passes if they spell as the codec does.

## A way around it
Put the new state behind a `keyBy`. If all senders spell alike, give `--same-key-bytes`, as `status` says.
