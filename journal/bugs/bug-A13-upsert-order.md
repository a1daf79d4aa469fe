# A13. An upsert topic could end on an old value, depending on where the commits fell

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested what a job's author relies on.
Devices `a`, `b` and `a` reported 1, 2 and 3 for one site, in one partition. Sent one by one, the topic had `1 2 3`. Sent together it had `3 2`, so its readers were left with 2.

## Cause
Within a commit, an upsert overwrites the last one of its event's key in place. Nothing asked whether another event had written the same output key behind it.
A hot key's upsert is also held back until the commit is sealed, which moved it the other way.

## Fix
Overwriting and holding back are safe while every event writes under its own key. So once an event writes to an upsert topic under another key, `CommitDraft` puts that topic's held
upserts in place, and only appends to it for the rest of the commit. Checking only the upsert's own key would not do, since `b` may write under the key `a`.

A job that upserts under other keys now publishes every value, where it could leave some out. Keys in different ranges still have no order among themselves, so a job that needs one must `keyBy` the output's key first.

## Test
`LateEncodingTest.anUpsertNeverPassesARecordThatAnotherKeyWroteUnderTheSameKey`, whose four cases fail without the fix. When the first reproduction was run again, the topic had `1 2 3`.

## Attacked
It held for 5,000 random commits, in which three keys upserted and appended to one topic, mostly under their own keys and sometimes under each other's, with hot and cold keys.
Each output key kept its order, all its appends and its last value. `LateEncodingTest.anyMixOfKeysLeavesEachOutputKeyInOrderAndOnItsLastValue` keeps that check.
